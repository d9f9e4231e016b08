# A player who joined during a release moved on to the next match

**Found by** the tester of claims and pods. UDP flows that opened while a release waited for etcd reached both servers.

**Cause.** The gate ended the port's flows once, but went on admitting to the claim until etcd had answered.

**Fix.** A claim leaves the gate as it ends. Also, [server records](../server-records.md) name their claim, so another server's claim of the port ends any flow that is left.

**Test.** `test_nobody_joins_a_match_while_its_release_waits_for_etcd` in `tests/kernel/test_old_tuples.py`.
