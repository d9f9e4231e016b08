# A refusal just after a split had ended

**The problem.** `drill.partition` failed once in CI. A SYN that was first sent 11 ms after the split had ended was refused 873 ms later.

**How we found the cause.** Fifteen drills with ten times as many new connections had no such refusal, but their histories showed waits of up to 842 ms for the SYNs of the first tenth of a second, against a deadline of 850.
A script in the simulator then had 23 refusals in 60 healed splits, all of SYNs from the first 24 ms. A trace of one round showed it waking five times with three grants, and never proposing again.

A round does not repeat a proposal while other rounds are winning very late, because it then takes its own to be in a queue. When a split ends, the rounds that waited through it do win very late.
Each of those wins holds back the others, which makes them late in turn. So a proposal that had been lost on a way that was still thought cut was never sent again.

| Option | Refused, of 6,000 | Longest wait with links of 40, 70 and 100 ms one way |
|---|--:|---|
| No change | 23 | 559, 646, 970 ms |
| Propose again when homes that were thought dead return | 23 | The same |
| A proposal that left with no quorum of sites in sight is not taken to be queued once there is one | 0 | 294, 465, 594 ms |

**Our wrong guess** was the second row. Homes across a split are only suspect, so they had been sent the proposal all along.
We did not try measuring lateness from a round's last proposal, as TCP does for its round trip. That would also weaken the rule in a real overload, where it ends a collapse.

**The choice** is the third row. It adds no timer, and applies only when whole sites were out of sight, so stalled machines are handled as before. The repeats still draw on the same budget.
