# The agent's probe took the answer that the ingress needed

Found by a model-labelled review of 0.3.0, which traced a chance failure of the drill `partition`: a reset at 2,002 ms.

**Cause.** A split took a handshake's last ACK. The agent probed the half-open client at 0.8 and 1.3 s. A client answers one probe in 500 ms, so it ignored the
probe that would have completed its stay at the ingress.

**Fix.** With no quorum in sight the agent probes only once.

**Cost.** If that probe is lost, the client gets no nudge, and waits for its own resend.

**Test.** `NudgerTest.AHalfOpenClientIsProbedOnlyOnceInASplit`.
