# A server that claimed late lost its players at its restart

**Found by** the tester of [the fix for successors](successor-on-the-host.md), as a regression from 0.5.0.

**Cause.** A claim that was younger than a flow made any new socket a successor's.

**Fix.** A socket that hears a player who came under the claim is the claimant's. Its other players, from before the claim or from a lapse, then get the claim's record in their holds. That outlives the agent.

**What cannot be fixed.** If nobody joins under the claim, the agent sees a socket with players, a claim, and a new socket. A successor that claims before the last server has closed shows the same three events, and must get none of those players. A second server is the worse harm, so the flows still end.
The known issue's test and `test_a_successor_that_claims_before_the_last_server_has_closed_gets_none_of_its_players` are the two sides.

**Cost.** One pass over the table for each claim with no target, at its first UDP player. The early players now end with the claim, as the later ones do.

**Tests.** `test_a_server_that_has_had_its_claims_players_keeps_its_earlier_ones_through_a_restart`, `test_so_it_does_those_who_came_while_its_claim_had_lapsed`.
