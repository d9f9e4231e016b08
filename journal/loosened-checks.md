# Seven loosened checks are put back

Found by a model-labelled review of 0.3.0: each had been [loosened after it failed](test-changes.md#looser-than-a-twin-or-linux-can-justify).

| Check | Now | Test |
|---|---|---|
| `loss_behind_cut` | A perfect fabric's client resends at P, 3P, 7P, as the emulated one does. A split of 600 ms no longer excuses a late byte. | `SlowResender.*` |
| `try_that_counts` | It excuses nothing, and only names a known issue. | `FarPlayer.AUdpFlowsUnansweredSecondTry...` |
| `votes_lost` | The refusals are findings, and it only names their known issue. | `CrowdCheckers.LostVotesExcuseNoRefusal` |
| The simulator's first resend | It is no probe while the sender recovers from a loss, as in the drill. | `Resends.BeginWithNoProbeUntilALossIsRepaired` |
| *Inherited* | A wrong reset, with a known issue's name. | `Resets.AUdpFlowThatInherits...` |
| The later deadlines in a split | The earlier ones are back. A reset between the two is late, and a known issue. | `Split.ASparseClientsLaterDeadlineIsNoExcuse`, `SplitCheck.*` |
| The kernel path's 20 s | 20 exchanges within 2 s again, for each socket. | The test itself |

**Cost.** The three `partition` drills are `broken` in most runs: one to four clients that first speak about a second into the split are reset up to 0.2 s late.
Each scenario lists that as a known issue with a bound, and CI demands everything else.

**Left.** The names are wider than their twins. Two crashes in one site count as two seats, and a tuple counts as reused however long ago its last flow was.
That can give a broken run the wrong name, and so let it through `--allow-known-issues`.
