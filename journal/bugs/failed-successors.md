# A successor that failed did harm

Found by a model-labelled review of 0.3.0.

- One with another `boot_id_file` emptied the table under the running agent. A successor now refuses, and records neither its backends nor itself before it has taken over.
- One that waited for etcd kept the table's lock and the sockets after the handover was off, so the agent could not restart. It now ends when the line closes.
  One that is frozen still keeps them, until it is killed, as systemd does at a restart.
- By reading, a power cut could undo `key rotate`: a file was replaced without syncing its folder. That costs each write of `claims.json` one more sync.

Tests: `test_a_successor_that_...` in `tests/control/test_handover.py`, and `test_a_rotated_key_is_on_the_disk_with_its_name`, which checks the system calls and cuts no power.

A model-labelled tester found that a successor also undid a reload that came while it started. A change of keys or backends now calls the handover off, and a successor reloads once it has taken over (`test_a_handover_undoes_no_reload`).
