# A lapsed claim's dead target went on taking new players

**Found by** the tester of claims and pods. Forty seconds after a crash, that host's share of the unclaimed port's players was still refused.

**Cause.** The port had to keep the target, or the claim's old flows would have lost it too.

**Fix.** The old flows have their [server records](../server-records.md), so the port gives the target up when the claim leaves etcd.

**Test.** `test_a_lapsed_claim_keeps_its_players_and_gets_no_new_ones` in `tests/kernel/test_next_match.py`.
