# A rolled-back move of `state_dir` was trusted

It first showed as a test that failed in 2 of 45 runs, and that test was then made to wait. The model-labelled tester of wrong answers showed the harm: all newer UDP players reached a second server.

**Cause.** The witness of the other folder proves the table old. But one that was locked was taken for that of another fabric with the same key. A lock by `flock` lasts as long as the file's mapping, and any reader of `/proc/PID` can keep a dead process's mappings.

**Fix.** A running agent now marks its witness with a record lock. Linux drops that as the process ends, before its socket's address is free. Waiting for the old lock was not enough, since a reader can keep it for any time. The [check against the monitors](backup-with-its-witness.md) catches the case too.

**Cost.** None.

**Test.** `test_a_move_that_is_rolled_back_starts_afresh` restarts at once again, and its second case holds the lock itself.
