# A new TCP connection reset an open one at the same target

**Found by** the tester of clients and connectors. Two ports led to one target, and a client used one source port for both. After a restart, or the server's half close, the second connection opened and the first was reset.

**Cause.** The guard was a flag in the kernel, which a restart lost and any FIN cleared.

**Fix.** The gate asks the other connection's hold before it admits the second, and a restart restores open TCP connections' notes too. The other hold is found through such a note, so the guard still misses one that a burst of 131,072 flows has evicted.

**Test.** `test_a_connection_that_its_target_could_not_tell_apart_is_refused_after_a_restart` and the next test in `tests/kernel/test_old_tuples.py`.
