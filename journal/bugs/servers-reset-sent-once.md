# A server's RST that the fabric lost was never sent again

**Found by** a tester who checked a record of clients against the promises, and a tester of real sockets. Clients that only listened waited for good in three cases: 20 of 300 when an exit died, 77 of 100 in an agent's pause of 3 s, and 70 of 100 in a cut with `reset_after_ms`.

**Cause.** The hold was aborted as the RST left, and nothing looks after an aborted hold. In the pause, echoes kept the kernel's lease alive for 4.9 s, but the exit's pass lasts 1.5 s, so the exit dropped all that the kernel sent. In the cut, the brake held bytes back, so the RST's number was beyond the client's.

**Fix.** The agent remembers each server's RST for half a second. If an exit was left or silent meanwhile, or the agent paused, or lost its view or its quorum, it probes that client until it has answered or has had three probes with the way whole. The kernel leaves replies to an agent that has been silent for 900 ms. Behind the brake the gate sends a RST with the number that the client has.

Probing after every RST would also cover the loss of one tunnel, but it would cost a calm fabric two packets for each. That loss is left, as on a direct connection. So is a RST that is lost just before a restart or a handover.

**Cost.** 56 bytes for each recent RST. With exits, the kernel reads the clock once more for each reply.

**Test.** `OwedResets.*`, and `test_replies_wait_for_a_paused_agent_once_its_pass_is_stale`. The random runs now demand that a server's RST arrives.
