# A restored state_dir sent players to an earlier match

**Found by** the tester of the operator's tools. With `state_dir` on a disk, a backup of it was put back during a restart. All 8 UDP flows of a match moved to the port's earlier container, a released claim came back, and a confirmed one was gone.

**Cause.** The table and its witness lie in `/dev/shm`, so they were current and trusted. The servers and claims that the holds name by number were the backup's.

**Fix.** Those files have copies beside the table, which readers prefer. A restore now changes nothing for players.

**Set aside.** A generation number in the table would notice the restore, but could then only reset everybody. It would do the same after a crash beside a slow disk.

**Cost.** One more write to memory for each change of a claim or server. A restore that coincides with a clearing of `/dev/shm` under the running agent is still trusted until each file's next write.

**Test.** `test_a_restored_state_dir_changes_no_claim_and_no_players_server`.
