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

A copy that is written into the same file still passes. Its change time would show it, but so would a `chown` of a container's volume, and reset the players.
The monitors know of later heartbeats, but the agent may answer a query before it hears them.
