# What the simulator's oracle hid

Found by a model-labelled review of 0.3.0, which ran the oracle with each allowance switched off.

| Hidden | Cause | Fix |
|---|---|---|
| Strays, in 51 of 1,600 rough runs | It looked for one only when a gate's own counter rose. | Every packet at a gate is checked. |
| 76 late answers, in 30 of 10,335 `one-fault` runs | The 2 s began with the first packet that a running forwarder got. | They begin with the first that was sent. |
| Resets with no outage of a second | The grounds *met a long cut* and *unheard* allowed them, since each has a twin that must be reset. | They are wrong resets. The ground only names the known issue. |

A twin shows that a bug has no cure, not that the promise held. So such a run is `BROKEN`, and names the test of its known issue.
CI's campaigns pass `--allow-known-issues`, and fail for any other finding.

Just after the change, 2,000 runs of each kind from seed 5000 had these runs that the old oracle passed:

| | `one-fault` | `cut` | `overlap` |
|---|--:|--:|--:|
| *Met a long cut*, TCP and UDP | 0 | 7, 1 | 43, 6 |
| A sparse client's [late reset](loosened-checks.md) | 9 | 31 | not judged |
| A late answer to a UDP flow | 3 | 0 | only counted |
| Calm refusals after lost votes | 0 | 0 | 3 |

**Left.** *Host lost* still allows a reset: the host was out of most sites' reach for over a second, which the guarantees state as a limit.
A stall's length is still allowed on top of the second of delay, and under overlapping faults a missed deadline is only counted.

**Tests.** `Checkers.AStrayCountsThoughTheGateCountsNone`, `CrowdCheckers.*`, `Checkers.AResetBetweenTwoShortVisitsIsWrong`, and the scripts of `tests/sim/overlaps/known_issues_test.cc`.

**Cost.** None in the product. The simulator checks every packet at a gate.
