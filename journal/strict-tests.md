# The real-time tests get a strict form

A model-labelled review of the tests found that the changes against failures by chance had also loosened them. A drill's margins grew with any
stall at any time, and the kernel tests' clock stood for 1.5 s after each hitch. Both counted a wait in the run queue as a stall, so a node's own load
widened its limits.

## The change

With `STRICT=1` each promise has its own limit again, less only the stalls that overlap that connection's wait. `tests/kernel/stalls.py` measures them for
every kind of test: a real-time process on each core notes how late it wakes, and subtracts its time in the run queue. A drill's history now
lists each wait, in `waits.csv`. The stage `strict` replaces the `strict.*` drills.

## Planted faults

A throwaway build had four faults. Each test ran once each way, on seven of 32 virtual cores, beside compilers (load average 85 to 115).

| Fault | Test | With CI's margins | Strict |
|---|---|---|---|
| Moved players' packets are dropped for 300 ms more | `drill.slow-router` | passes | 248 missed deadlines |
| | `kernel.nudge` | passes | 1.37 s |
| Resets leave 1 s later | `drill.site-loss` | passes | 1,520 missed deadlines |
| | `kernel.site_loss` | passes | 2.27 s |
| Clients get no nudge | `drill.slow-router-stock-tcp` | passes | 1.60 s |
| | `kernel.nudge` | passes | 1.20 s |
| One SYN in 500 is refused | `drill.site-loss` | passes | 27 refusals |

In the three kernel runs with margins, the old clock stood for 0.9 to 3.0 s. In the strict ones no core stalled.

## The unchanged product, judged strictly

The load average was 75 to 210 throughout. The whole stage has not been run on a quiet machine.

| Test | Passed |
|---|---|
| All drills, with up to five fabrics on seven cores | 30 of 46 |
| Those 16 again, with less beside them | 14. `partition-after-lag` was void, and passed a third run. `rolling-restart` had 56 ms against its 50, then 140 ms, and then passed. |
| A site's loss on real sockets, with the simulated router | 20 of 20, the worst delay 0.80 s |
| A slow router, with the nudge | 20 of 20, the worst 0.97 s |
| An agent that is started again after 600 ms | 11 of 20, from 0.80 to 1.46 s |
| A handover beside a slow health check | 26 of 26 |
| The kernel's lease, from the confirmed stop and with no allowance | 21 of 21 |

Only the last two went into CI. The site's loss and the slow router stayed out: hardly any core stalled during their runs, so those say little of a machine
on which a stall doubles a timer. CI therefore still passes the planted faults on a busy machine.

Under strace, most of an agent's start went on `bpf` calls. That is now a known issue, with
`test_known_issue_an_agent_that_is_started_within_the_second_is_in_time`.

## Checks that need no real time

- `drill.statuses` has each verdict and exit status, from stored results.
- `twin.split_waits` bounds the new UDP flows that wait a split out. The three scenarios have 0, 7 and 57.
- `control.slow_disk` serves players while the agents' `fsync` hangs.

`sim.more_seeds` adds 260 runs, but only to the strict stage. On one of three builds it met a wrong reset beside lagging exits, which no known issue covered.

## A fault in the live TCP tests

Two of three runs of all 38 live cases failed, only for IPv6. A kernel worker adds a new address's local route, even with `nodad`, and in 6 of 150 tries it was
still missing at the next command. The SYN could then leave, but its answer not arrive. The rig now waits for the route, and four runs of four passed.

## Not done

CI's fuzzers still only replay. A strict run excuses no BFD flap, no late catch-up and no late answer of the live TCP, even in a stall.
