# A disk that had been full lost the targets at a later restart

**Found by** the tester of clients and connectors. `state_dir` was full for 2 s as a port got its first player. A restart long after that reset all the port's TCP players, or sent them to the next match.

**Cause.** A failed write was never repeated.

**Fix.** The file of [server records](../server-records.md) is written anew twice a second until that succeeds. If the agent restarts before then, the connections whose records are missing are reset, and reach no other server.

**Test.** `test_a_record_that_could_not_be_written_is_written_later` in `tests/kernel/test_old_tuples.py`.
