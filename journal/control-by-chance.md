# Why the control plane's tests failed by chance

`control.state_dir` failed once in CI, and its output was lost. So the cause of that failure is not known. Four ways in which the file fails were found.

## How they were found

The tests ran in loops, 11 to 25 files at once on five cores. Load alone found little: 1 failure in 262 runs of a file.
Then the cgroup freezer stopped all of a run, or one of its processes, for 50 to 500 ms about every two seconds, and a time namespace gave it an uptime of 100 s and a mount namespace an empty /dev/shm.

| Cause | Seen | Change |
|---|---|---|
| Two fabrics drew the same /24 | 1 of 16 runs of `state_dir`; by estimate 1 CI run in 10 for some file | A reservation |
| An agent with a doubted table that stalled for 200 ms at its start trusted an older copy | By reading; then in virtual time | The wait counts on the awake clock |
| A view from another site's monitor, which had only earlier beats, ended that wait | 5 of 45 runs of `state_dir`, and 2 of 98 tries of the case alone; none of 90 after | Only the host's own site vouches |
| A move that was rolled back kept the older table | 2 of 45; none of 90 after, which had load but no stalls | The test waits for the dead agent's lock. The cause is inferred, and not shown |
| Each stall of 0.5 s renewed every claim | 1 run of `claims`; none after | A claim gains only the stall's length |
| A stalled host counted as closed by a handover | 8 of 33 runs of `handover`; none of 12 tries after, which had load but no stalls | Looks with a suspect node are left out |
| Another test's listener barred a token | 1 run of `admission`; the cause is from reading | Its own port number |
| The kernel's TCP answers otherwise after a stall | 5 of 5 runs of `test_linux_tcp` | A recording |
| fsync took seconds, and etcd left 125 MB a test | 3.9 GB in one unfinished run of `claims` | A tmpfs |

For the kernel's TCP, the other choice was to repeat a script whenever a watchdog had seen a stall. An 8 s script may never get a calm run, so it was not built.
`test_control` passed all 32 runs of a sixth of it under the stalls.

## Wrong guesses

- A short uptime and an empty /dev/shm broke nothing. The 7,800 files there were witnesses and moved tables, which an agent removes after an hour.
- A time namespace makes failures of its own: BPF's clock is not shifted, and agents outside take the files in a shared /dev/shm for old. The freezer makes `BPF_PROG_TEST_RUN` return EINTR.
- The second fault of the doubted table first looked like a stalled monitor. 135 restarts in three older fabrics did not show it, since only a new host has lately sent beats to other sites.

## What is left

- An agent whose own site's monitors are silent for 200 ms goes on with a doubted table.
- An agent stays at its old address if etcd takes over 400 ms, and a handover is called off after 500 ms. A stall in just those moments would fail their tests.
- `kernel.kubernetes` failed 1 of 16 runs: a GameServer kept its address. By reading, the pod's write can land first, and the GameServer's is then no longer wanted.
- The engine's loops over Abseil's maps, whose order differs in each process, were searched for. None was found to decide anything. The properties have a fixed seed.
