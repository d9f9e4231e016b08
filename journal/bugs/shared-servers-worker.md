# A shared server that replaced a worker lost its players

**Found by** a tester of the fix for [overlapping successors](overlapping-successor.md), before its release.

**Cause.** Another socket and another claim than at the last datagram passed for a change of servers. But shared claims take turns all the time.

**Fix.** Shared claims of a target, and all flows to a backend's target, count as one server's there.

**Test.** `test_a_server_of_shared_claims_keeps_its_players_while_a_worker_comes_and_goes`.
