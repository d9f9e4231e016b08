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

No run with the mended clock has failed. Each drill has had four or five, which is short of the 20 that were wanted. `drill.slow-router-stock-tcp` had 953 to 992 ms against its 1,000, and
its twin 969 to 993 ms on three seeds. So it keeps its margins, and the fault with no nudge is left to its twin and to `kernel.slow_router`.
