# A handover started the old program, and advised a restart that reset players

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| With the old file moved aside, or a link changed, `handover` ran the old program again and reported success. | `/proc/self/exe` follows a rename, and has resolved the link. | A node starts its successor by the path by which it was started itself. |
| For a new `state_dir` or name, it advised a stop and a start. That reset all of the host's players. | It had one advice for every key. | For the keys on which an agent's table rests, it advises a drain and `agent --leave`. |

**Not done.** Moving the table to a new `state_dir`. A restart with one still loses the players.

**Test.** `test_it_starts_the_program_that_is_installed_though_the_old_one_was_moved_aside` and `test_it_advises_no_restart_that_would_end_a_hosts_players`.
