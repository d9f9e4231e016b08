# A claim that dropped an address family left those players to the next match

**Found by** a tester of games. A match moved from a target of both families to one of IPv4, and another claimed the old target.

**Cause.** A flow kept its old target if its claim had none of its family, though the claim no longer guarded that target.

**Fix.** Such flows end, as that family's newcomers are refused.

**Test.** `test_a_claim_that_drops_a_family_leaves_those_players_to_nobody`.
