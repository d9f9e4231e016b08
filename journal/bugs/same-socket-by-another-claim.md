# The next match reached the last one's socket address by another claim

**Found by** a tester of games. A match on the host crashed. The next claimed the same port of another service and listened on the wildcard address, or named that port as its target. It got the old players.

**Cause.** A new socket passed for a restart unless the flow's own port had another claimant.

**Fix.** The agent indexes where each claim's server would listen, and looks whether another server's claim leads to the new socket. A claimed flow accepts a new socket only while its claim is in force and has an owner, a process or `shared`.

**Not chosen.** A 409 would also keep the crashed match's newcomers from the next match while its claim is in force. But two servers may bind the same port at their own addresses, as the manual suggests, and the claim comes before the socket.

**Cost.** A server that restarts while its claim has lapsed serves its players only once it has claimed again.

**Tests.** `test_the_same_port_of_another_service_is_another_servers`, and `test_nor_does_one_that_names_a_crashed_matchs_port_as_its_target`.
