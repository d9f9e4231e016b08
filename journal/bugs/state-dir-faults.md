# Ways to lose a host's players or claims through state_dir

Found by a model-labelled tester. The tests are in `test_state_dir.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `agent --leave` on a clone of an idle machine erased the original's claims. | The clone has the same inode, so the table passed for its own. | The owner's address must be on this machine and unused, and only a retired host is ever forgotten. | `test_a_clone_that_leaves_takes_none_of_the_originals_claims` |
| After `backend add` on a full disk the agent could not restart. | The list of backends was replaced by a new file. | It is written in place, in the block that it has. With a kept table a failure only draws a warning. | `test_an_agent_restarts_after_a_backend_was_added_on_a_full_disk` |
| `backend add` on a slow disk got the host declared dead. | Two `fsync`s on the packet thread. | None is needed, since a power cut blanks the table. | `test_adding_a_backend_never_waits_for_the_disk` |
| An agent whose standard error was closed wrote its log into its table. | The table got descriptor 2. | Closed standard streams are opened on `/dev/null` first. | `test_an_agent_with_its_output_closed_keeps_its_table` |

The cost: a host that leaves after its IP address has changed is waited out like any retired host.

## A full XFS or btrfs

Also found by a model-labelled tester. Both reset all of the host's players.

- **XFS** refuses `fallocate` even for a range that has its blocks, so a restarted agent exited. The range is now accepted if its pages can be faulted in for writing. Test: `TableFileTest.OpensOnAFullDiskThatHasItsBlocks`.
- **Btrfs** needs new room for each change of a page, so the agent died of SIGBUS. A new table is now marked to be written in place. Test: `test_a_full_btrfs_ends_no_connection`, which is skipped without `mkfs.btrfs`.

That was run on Linux 7.3 only. While btrfs was being filled, one run's packets were up to 3.7 s late, which was not traced. The packet thread writes to the table's pages, and so waits whenever the file system makes such a write wait. A frozen one shows that every time: `test_known_issue_a_file_system_that_holds_up_writes_ends_no_connection`. A table that an earlier release made has no mark, and a snapshot undoes it.

A forwarder's ledger on a full btrfs killed it likewise, and each restart too, as a model-labelled tester found. The same mark was tried first: the forwarder then lived, but in 2 of 6 runs it stalled, once for a minute.
So on btrfs or ZFS it warns and keeps no ledger, which costs it what [a ledger](../ledger.md) gains. ZFS was not run. Test: `test_a_forwarder_outlives_a_full_btrfs_as_its_state_dir`.
