# A copied table took its original's place

Found by a model-labelled review of 0.3.0. A table was tied only to the boot id, which a snapshot of a machine or a container's volume shares. The copy ran under the
original's id, and UDP flows reached a second server. Under another name it found itself retired, and reset the original's players. So did renaming a host.

`owner.json` now names the fabric, the site, the name, both addresses and the table's inode. Only the address may change, and only if the table is the same file,
the machine has the old address, and nothing listens there. A table of 0.3.0 has no owner, and gets one at its first start; a copy made before that is not noticed.

Two attempts fell short. Asking only whether the machine has the old IP address let a copy on the same machine pass. Writing the file at every start kept an agent from
restarting on a full disk, which a model-labelled tester found: only a change is written, and a failure is a warning.

`--leave` went by the table's id, and so left the drain after a reboot or a long silence. It goes by name now, unless that name's address is another machine's or
in use. A model-labelled tester retired a live host with a copy of its file, so the machine itself must have the address. It no longer maps the table, so a damaged one can be discarded.

The cost: a host that has lost its old address needs the operator to remove the file. Tests: `tests/control/test_state_dir.py`.
