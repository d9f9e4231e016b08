# Tests that changed with the kernel's echo and the table in memory

| Old | New | Why it is as strict |
|---|---|---|
| `KnownIssueResets.AStarvedHostKeepsItsClients`: a pause of 1.5 s resets, and one of 0.9 s does not. | `KnownIssueResets.APausedMachineOrALongStalledAgentKeepsItsClients`, and `StalledAgents.KeepTheirClientsThroughAPauseOrARestart` | The old case must now pass. The old script stays, with the kernel frozen too, beside a stall of 6 s and its control of 4.9 s. |
| `Stage::pause`, the fault `pause_site`, and hosts' pauses in `dead_hosts_tuples`, `deposits`, `false_deaths`, `near_numbers`, `twins` and `two_faults` | They freeze the machine with its kernel. | That is the silence which they had before. With an echo they would no longer reach a verdict, and most would pass for nothing. |
| `NearNumbers.NorIfTheNumbersOverlapAndTheAgentHasJustRestarted` waited 2 s for the verdict. | It waits 6 s. | The verdict comes 4 s later. |
| `AddressAffinity.OutlastsARestartOfEveryAgent` | It also has an absence of 7 s. | Only that one now reaches a verdict. |
| The simulator allowed a reset after any stall of a second. | With no other fault, it allows none for 5 s. | It is stricter. |
| The simulator demanded an answer to every new flow in 2 s. | A UDP flow gets until 2 s after the end of an agent's stall, and 7 s from its start at most. That holds only if it began from 850 ms before to 500 ms after that start, or reuses a tuple of that host's. | It is the accepted price. The faults do not show which of those flows were offered to that host, so the others of those 1.35 s are **looser** too. TCP, dead hosts and dead sites keep their 2 s. |
| `test_known_issue_a_file_system_that_holds_up_writes_ends_no_connection` | `test_a_file_system_that_holds_up_writes_ends_no_connection` | It must pass, and the connection must also work all through the freeze, which the echo alone would not give. |
| `test_known_issue_a_moved_agent_may_restart_before_etcd_has_its_address` | `test_a_moved_agent_may_restart_or_move_on_before_etcd_has_its_address` | It must pass, with a player, and with a second move. |
| `test_state_dir.py` ran on the temporary folder's disk. | It runs on a tmpfs, like the package's folder, and no line of its older tests has changed. | They copy and overwrite the table as a file, which on a disk is now a link. `test_table_on_a_disk.py` has that case, and a container's. |
