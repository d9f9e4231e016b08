# CI's drills hold the promises' own limits

CI let 1% of a drill's players miss, by up to 4 s, and more after any stall. [Four planted faults](strict-tests.md) passed. The strict form that caught them
subtracted measured stalls, but passed only 30 of 46 drills on a crowded machine, since a stall can double a timer.

## The options

| Option | Result |
|---|---|
| Strict in real time | 30 of 46, as above. |
| A fixed factor K | It divides a stall by K, and multiplies every run by K, on a good day too. Only `drill.spread` uses it, with K = 5, since its machines' clocks cannot wait for each other. |
| [A clock that waits](slow-motion.md#auto) | Chosen. A drill takes 12 to 51 s and under one core. |

Each `drill.NAME` is now the plain command with `--slow auto`, and its exit status decides. The judge that subtracted stalls is deleted. The tests of the command, of
the package and of the independent judge ask for exact verdicts again, and that judge keeps its findings on deadlines. The margins' script also failed a run that left anybody hanging.
Without it only a known issue could hide one, so the three scenarios that allow one now expect none to hang.

A drill reserves two job slots in place of eight, and none runs alone. All 46 take about 1,070 s of CPU.

## The planted faults

They were written anew, in a throwaway build. Each ran once, at factors of 9 to 12.

| Fault | Test | Result |
|---|---|---|
| Moved players' packets are dropped for 300 ms more | `drill.slow-router` | 219 late, the worst 1.23 s |
| Resets leave 1 s later | `drill.site-loss` | 1,529 late resets, the worst 2.22 s |
| Clients get no nudge | `drill.slow-router-stock-tcp` | 82 late, the worst 1.29 s |
| One SYN in 500 is refused | `drill.site-loss` | 25 wrong refusals |

## The unchanged product

On seven of 32 virtual cores, with nine drills or more at once, and a load average of 50 to 200.

All 335 drills passed that had both the mended clock and Linux's timers in the emulated TCP. Twenty runs of each were wanted, and the cores allowed these:

| Test | Runs, all passed |
|---|--:|
| `drill.slow-router-stock-tcp`, slowed | 25 |
| `drill.death-beside-crashes` | 24 |
| `drill.slow-router-near-players` | 20 |
| `drill.weights` and the four `drill.udp-*` | 3 each |
| The other 39 scenarios | 4 to 8 each |
| `drill.command` | 15 |
| `drill.spread` | 17. Three lacked a script in their copy of the tree, which failed the case on vetting, and passed the rest. |
| `independent.drills` | 18 |
| `drill.slow_motion` | 10 |
| The package's drill | 1 |

Only 56 of the drills had a forwarder that can resume from its ledger. With none failed in 335, a failure in 100 runs is not ruled out.

**`drill.slow-router-stock-tcp` keeps its margins.** Its worst delay was 953 to 999 ms against its 1,000, and its twin's 969 to 993 ms on three seeds. That spread would fail
a few runs in a hundred. `slow-router-near-players` is new, and holds the nudge to the second in its place. It had 840 to 882 ms, and with the planted fault 66 players were late, the
worst by 1.13 s. Its players are 35 to 45 ms away. At 5 to 20 ms they were in time even with no nudge.
