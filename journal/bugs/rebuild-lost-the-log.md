# `etcd rebuild` lost the log of changes

**Found by** reading the manual. The tester of the operator's tools also saw that `changes` listed neither a rebuild nor `agent --leave`.

**Cause.** A rebuild did not copy `changes/`, whose order is that of etcd's revisions. Both commands wrote through clients of their own.

**Fix.** A rebuild copies the log oldest first, and numbers the entries, since one write holds many. Both commands log themselves.

**Not fixed.** With `--force`, a rebuild lacks what only a silent forwarder has read. Nothing can fetch that, so without `--force` it refuses.

**Test.** `test_a_rebuild_keeps_players_and_all_that_was_confirmed`.
