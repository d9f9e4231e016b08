# One test for each limit

A case that no design can avoid is a limit in the guarantees, with one expected failure. These were second tests of the same cases. What else they demanded stays, as an ordinary test.

| Old test | Now | The limit's test |
|---|---|---|
| `KnownIssueAForgottenConnection.HasNoPacketPassThoughItsTuplesNextHasItsNumbers` | Deleted | `KnownIssueNearNumbers.NoOldPacketPassesThoughBothEndsRepeatTheirNumbers` |
| `KnownIssueLongSplits.ARebootedHostsTuplesStayClosedWhileTheirClientsAreAtAnIsolatedSite` | `LongSplits.ARebootedHostsTuplesStayClosedAWhile...` keeps its demand at 100 s. | `KnownIssueLongSplits.AUdpFlowOutlastsItsClientsMoveToAnIsolatedSite` |
| `KnownIssueEndedUdpFlows.LeaveRoomForNewUdpFlows` | `EndedUdpFlows.ThatFillTheirShare...` keeps its demands on TCP and on the counter. | `KnownIssueOverload.EveryUdpFlowOfALargerBurstIsOpenedOrRefused` |
| `KnownIssueDeadHostsTuples.OpenAgainOnceAnOperatorHasRetiredTheHost` | `DeadHostsTuples.AreAnsweredOnceAnOperatorHasRetiredTheHost` keeps the demand for an answer. | `KnownIssueDeadHostsTuples.OpenAgainOnceTheHostHasItsVerdict` |
| `KnownIssueFlood.ThatWaitsASecondRefusesNoPlayerThatNoChallengeReaches`, `KnownIssueFlood.RefusesNoPlayerThatWasDeferredJustBeforeItsRepeatsBegan` | Deleted | `KnownIssueFlood.ThatRepeatsItsSynsRefusesNoPlayerThatNoChallengeReaches` |

`KnownIssueNoMajority.AUdpFlowThatTriesTwiceASecondAsASiteDiesIsAnsweredInTime` takes the worst of ten moments in place of one, [since the random streams changed](../random-streams.md).
