# A lapsed claim was forgotten while it had players

**Found by** the tester of claims and pods. After 1,024 more lapses, its sending players got errors, and its quiet ones reached the port's next match.

**Cause.** Only the claim book knew the claim's target and owner, and it keeps 1,024 lapsed claims.

**Fix.** The flows' [server records](../server-records.md) have both, for as long as a flow lasts.

**Test.** `test_they_miss_the_next_match_however_many_claims_lapse_meanwhile` in `tests/kernel/test_next_match.py`.
