# A copied table took its original's place

Found by a model-labelled review of 0.3.0. A table was tied only to the boot id, which a snapshot of a machine or a container's volume shares. The copy ran under the
original's id, and UDP flows reached a second server. Under another name it found itself retired, and reset the original's players. So did renaming a host.

`owner.json` now names the fabric, the site, the name, both addresses and the table's inode. Only the address may change, and only if the table is the same file,
the machine has the old address, and nothing listens there.

Two attempts fell short. Asking only whether the machine has the old IP address let a copy on the same machine pass. Writing the file at every start kept an agent from
restarting on a full disk, which a model-labelled tester found: only a change is written, and a failure is a warning.

`--leave` went by the table's id, and so left the drain after a reboot or a long silence. It goes by name now, unless that name's address is another machine's or
in use. A model-labelled tester retired a live host with a copy of its file, so the machine itself must have the address. It no longer maps the table, so a damaged one can be discarded.

The cost: a host that has lost its old address needs the operator to empty the file. Tests: `tests/control/test_state_dir.py`.

## Copies that still passed

A model-labelled tester found two, and each gave UDP flows a second server.

- **A copy of a table of 0.3.0,** which has no owner. The agent now asks etcd who has the table's id, and applies the same rules. Such a table cannot open while etcd is out of reach.
  Removing `owner.json` used to vouch for a table; emptying it does now. `--leave` with such a table could forget another host that had its id, so it compares the tombstone's name.
- **An older copy, put back on its own machine.** The inode was compared only at a new address. It always is now, with the file's time of birth, since inodes are reused.
  The copy is discarded, not refused, so that a supervisor's restart heals the host. A copy that was up to date is discarded too, unless the operator vouches for it.

## A copy in the same file

A model-labelled tester wrote an older table over the file, as a file system's rollback does too. Nothing in `state_dir` can show that, so the agent keeps a *witness* in `/dev/shm`: the table's last hold, and when it was last in touch.
The agent updates it before any packet reaches a server, discards a table that is behind it, and ends if its own falls behind. `--leave` forgets no host on the word of such a table.

Where it has followed the table, the witness also replaces the inode, which some file systems number anew at each mount. Otherwise the table goes by its inode.

Two first choices were wrong.

- **A table whose witness had gone was discarded,** and an agent that could keep none did not start. A container has its own `/dev/shm`, and logind's `RemoveIPC` clears one, so every restart there reset all players. A missing witness is no evidence.
- **`owner.json` named the witness.** A model-labelled tester restored a backup of 0.3.0, which has no such file. The name is now a hash of the fabric, the host's name and the folder's path.
  Another moved `state_dir` and went back, where the old witness vouched for the old table. So an agent also reads its host's witnesses of other folders.

## With no witness

The monitors remember an agent's last heartbeat, and their views repeat its time. The table now records it too. An agent with no witness hears only views until one has that time, or for 200 ms,
and meanwhile dates its own heartbeats back, so that they replace nothing. If the monitors know of a later one, it starts afresh, and has etcd forget nobody.
A table of an earlier release is judged by its last answered heartbeat, with 10 s to spare. The cost is that such a restart drops up to 50 ms more of the packets.

**What is left.** A copy passes if it was made after the agent's last heartbeat (for an earlier release, in its last 10 s), or if no monitor that heard that answers in time. Nothing outside the machine then knows more than the copy.
Two runs look alike to every node. In one the agent dies just before a new flow's first datagram. In the other it delivers that, dies before it has told anybody, and its table is rolled back.
The homes have the same vote in both, and the table has no hold. To deny no such flow would close the tuples of all who come during any container's restart.
Waiting for a monitor for good would keep a sound host's players waiting whenever its site's forwarders are down. Sharing the machine's `/dev/shm` cures this.

`--leave` asks no monitor, and believed an older and empty copy, as a model-labelled developer found. With no witness it now has etcd forget nobody, which costs a rebuild the usual wait for that host. Test: `test_leaving_with_an_empty_table_and_no_witness_forgets_nobody`.

An agent also writes its witness before it first answers `status`, which can come before its first tick. That has no test of its own.

**Not taken.** The file's change time also moves with a `chown`, and is rolled back with a snapshot.

Tests: `test_an_older_table_that_is_written_over_the_file_starts_afresh`, those that follow it, `OlderTable.*` and `KnownIssueOlderTable`.
