# A crashed match's players reached the next match at the same target

**Found by** the tester of clients. The container lived on, the claim lapsed, and the next match got another public port. 0.5.0 has it too.

**Cause.** Only another server's claim of the same public port ended a flow.

**Fix.** Another server's new claim of the same target ends the flows that have found it closed. On the host, a new socket there is the claimant's if the flow's own claim has lapsed.

**What cannot be fixed.** One server may run many matches at one target, each with a claim that it leaves to lapse. For a player who was quiet during the crash, the agent sees the same claims and packets in both cases, and it cannot see a container's sockets. That is a known issue.

**Cost.** One pass over the table for a claim whose target has other ports' flows. A server with many claims that restarts, and makes a new one before it listens, loses the players who sent meanwhile.

**Test.** `test_the_next_match_at_a_target_gets_no_players_of_the_last_ones_port`.
