# With a full state_dir, a restarted agent ended UDP flows for an old apply

**Found by** a tester of the operator's tools. All 8 flows on a port that had moved to another game got errors.

**Cause.** The agent's copy of the services could not be written. The next agent began with the older copy, took etcd's services for a new change, and ended the flows that this would harm.

**Fix.** The agent keeps 256 KiB aside for that copy, and writes there when the disk is full. If the disk takes nothing, the copy goes beside a table that has moved to memory. Noting the version in the table was suggested, but its header is full, and a restart without etcd needs the services themselves.

**Cost.** One more file in `state_dir`.

**Test.** `test_a_full_state_dir_takes_each_change_of_the_services`.
