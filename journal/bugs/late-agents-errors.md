# An agent that was started late ended other hosts' UDP flows

Found by a model-labelled tester. An agent was started again minutes after its crash, with no reboot, and 12 of 12 players who had come back from fixed ports were reset.

**Cause.** Its table was past the fence, so it reset every hold. An ICMP error names only the tuple, which the homes had given away by then.

**Fix.** It sends the errors only within 155 s of when it was last in touch, or within `udp_timeout_ms` and 15 s. No tuple is given away sooner.

**Cost.** With a short `udp_timeout_ms`, a host that fences itself after 90 s no longer tells its UDP clients. The forwarders do.

**Test.** `UdpTimeout.AnAgentThatIsStartedLateEndsNoFlowOfAnotherHost`.
