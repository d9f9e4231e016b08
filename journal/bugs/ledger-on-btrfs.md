# A forwarder on btrfs or ZFS kept no ledger

**Found by** a model-labelled reading of the journal. It was [a choice](state-dir-faults.md#a-full-xfs-or-btrfs), since such a file system can stall the packet thread.
But a crash beside a host's death then refused new connections for minutes.

**Fix.** A ledger outlasts no reboot, and needs its witness in `/dev/shm` anyway. So there it lies in `/dev/shm`, and `state_dir` has a link to it. The ledger counts
only while that link stands, so emptying the folder still empties the ledger.

**Cost.** The ledger takes memory, as it does in the default folder. A forwarder that is removed leaves its file until the next reboot. ZFS was not run.

**Test.** `test_ledgers_speak_for_the_host_from_a_state_dir_on_btrfs_until_that_is_emptied`.
