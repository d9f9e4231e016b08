# A lapsed claim was forgotten while it had players

**Found by** the tester of claims and pods. After 1,024 more lapses, its sending players got errors, and its quiet ones reached the port's next match.

**Cause.** Only the claim book knew the claim's target and owner, and it keeps 1,024 lapsed claims.

**Fix.** The flows' [server records](../server-records.md) have both, for as long as a flow lasts.

**A shared claim** still got such players, since the records did not say whether the forgotten claim had been shared too. They now have a bit for that, in the byte of `is_gone`. It is clear in older
files, whose claims all count as shared. `test_target_claimants.py` has both cases.

**Test.** `test_they_miss_the_next_match_however_many_claims_lapse_meanwhile` in `tests/kernel/test_next_match.py`.
