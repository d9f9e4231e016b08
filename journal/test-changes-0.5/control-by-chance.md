# Tests of the control plane that chance could fail

The causes and counts are in [control-by-chance.md](../control-by-chance.md).

| Test | Old | Why it was wrong | New | How strict |
|---|---|---|---|---|
| All of `control.*` | A random /24 of loopback | Two fabrics could draw the same | It is reserved by a bound socket | No assertion changed |
| All of `control.*` but `top` | Folders on the disk, except in `state_dir` | They waited for fsync, and left 125 MB each | A tmpfs | No assertion changed. Only `table_on_a_disk` and `top` now take a table from a disk to /dev/shm |
| `eventually` | A failed `etcdctl` ended the wait | etcd may still be starting | It waits on | The same condition |
| `an_older_table_in_the_same_file...` | Slept 0.3 s | It assumed that a beat was heard | Waits for one answered beat | Stricter: the copy is younger |
| `an_older_copy_that_is_put_back...` | Read the log once | Another thread writes it | Waits for the line | The same line |
| `a_table_with_no_owner_as_of_0_3_0...` | Removed files under a running agent | It could be writing one | Kills it first | The same |
| `a_move_that_is_rolled_back...` | Started straight after the kill | A dead process's locks can outlast `wait` (inferred) | Waits for the lock | The same assertion. A start in that moment is no longer tried, and may take the older table |
| `reaches_a_server`, where it must | One datagram, and 0.5 s | A stall is longer | One datagram, and a wait for it | A loss still fails. The 0.5 s is not judged |
| `...lapsed_claim_go_on...` | A claim of 1 s; slept 1 s after the exit | Under a second to spare | 2 s; waits up to 5 s for the flow's end | It now checks the counter too. The bound is looser |
| `a_claim_does_not_lapse_while...` | 1 s, and a stall of 1.1 s | Under a second to spare | `a_claims_time_stands_still...`: 2 s and 2.1 s, and it must then lapse despite more stalls | Stricter; seen to fail without the fix |
| `a_stored_claim_that_etcd_lacks...` | 409 after 1 s | A fixed sleep | 409 within 3 s | The bound is looser |
| `a_killed_container_does_not_keep...` | Gone after 32 s | Stalls add to its 30 s | Gone after 32 to 42 s | The bound is looser. Without the feature it lasts 3,600 s |
| `a_successor_with_a_changed_service...` | Ready at one look | A stall clears that for a moment | Waits for it | The old process must still be the one that runs |
| `a_backend_with_a_slow_check...` | Three hosts accept at every look | A stalled host is suspect | At every look with no suspect node | A closed backend still fails. A handover's silence is left to `twin.rolling-restart` |
| `...old_agent_without_etcd` | Admin port 7011 | Another test listens on that number as another user | 7611 | The same |
| `a_browser_shows_the_status_page` | 60 s | A cold disk | 200 s | Time is not its point |
| `kernel.deployment` | BFD's 150 ms throughout | A stall ends every BGP session | 3 s, and the shipped value for the site that is cut | The loss is found as before. Nothing shows now that the other steps leave 150 ms BFD alone |
| `kernel.kubernetes` | 1.34, and 400 s | Any new patch release; the download counts | 1.34.3, and 600 s | The same |
| `Linux/Agreement.*` (38) | The emulated TCP against the running kernel | A stall of 50 ms changes the kernel's answers | `Recorded/Agreement.*`: the same scripts and tolerances, against a recording of Linux 7.3 | As strict for the emulated client. ctest runs only four `Live/` cases, so it no longer notices a kernel with other timers. `--gtest_filter='Live/*'` runs all |
