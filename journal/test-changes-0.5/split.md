# Tests that changed when UDP flows stopped getting errors in a split

The rule is in [no-guess-in-a-split.md](../no-guess-in-a-split.md). `udp_flows_that_go_on` ends every cut, and demands that each UDP flow that has not ended has its next datagram answered within a second. Tests also demand how many such flows there are.

## The judges

| Judge | Before | Now | Why it is as strict |
|---|---|---|---|
| Grounds for a reset (`lab/rules`) | A UDP flow could be reset once its path had been out for a second. | Only if most sites have lost its host. | Stricter. The label *inherited* is gone. *Unheard* also covers a flow that opened in the cut, but only from 1.5 s on; it is a label, and no excuse. |
| Deadline across a split | A UDP flow was owed an error. | It is owed one only if most sites have lost its host. Otherwise it must go on within a second of its first datagram after the split. | The accepted price. Where an error is still owed, the label for a late one is gone. |
| A new UDP flow's answer | A sparse flow's late answer was a known issue, of three kinds. | Its 2 s begin anew after a wait of over 1.3 s at a minority, or in an even split on a used tuple or after an early round. | The accepted price. A fresh tuple in an even split is still owed its refusal. |
| A late TCP reset | Had no label after a pause with reading. | Has the quiet client's label, if the client has no ids. | **Looser.** It is the price of the pause rule. The run is still broken, and every bound on that label is unchanged. |
| The drill's record of a frozen server | A packet waited for it, though a split had taken that packet. | It is lost to the split. | The record was wrong. Resets had hidden that. |
| The drill's hung UDP flow behind a cut | Was always a blackhole. | Is broken, unless the cut took its last tries. | The accepted price. |
| `tests/independent` | `voice` had to be reset in an even split. | It must not be. A new flow that a host beyond may have is timed from the split's end. | A new forgery in `doctor.py` checks the first. |

## Tests that demanded an error, and now demand that the flow goes on

| Before | Now |
|---|---|
| `EvenSplit.AClientThatWasBrieflyAcrossGoesOn`, `AClientThatMovesToAHeldUpSiteIsResetInTime` (their UDP halves) | The same names. All 48 go on. |
| `Attempts.ASecondTryAtAnotherSiteIsToldFromAnOpenFlowByItsThird` | `ASecondTryAtAnotherSiteWaitsLikeAnOpenFlow` |
| `Attempts.ButNotIfTheFirstCameInTheSplit` | `SoDoesOneWhoseFirstCameEarlyInTheSplit` |
| `Attempts.OneWhoseHostsCouldNotBeAskedIsToldFromAnOpenFlowByItsNextTries` | `OneWhoseHostsCouldNotBeAskedWaitsLikeAnOpenFlow` |
| `Attempts.ASiteThatHasLongBeenIsolatedRefusesAClientThatStays` | `ASiteThatHasLongBeenIsolatedOpensAClientThatStaysOnceItIsBack` |
| `CutOff.AFailedRoundIsNotRefusedOnceItsClientHasBeenReset`, `Answers.PacketsThatCrossAnIcmpErrorDoNotEndTheTuplesNextFlow` | `...OnceItsClientHasLeft`, `PacketsThatWaitedAcrossASplit...`. The first flows must live, and then close by themselves. |
| `NoMajority.UdpFlowsThatBeginAsASiteDiesAreAnsweredBesideOneWithNoForwarder` | `...AreAnsweredWhenAThirdHasAForwarderAgain`. Flows that began over 250 ms from the death keep their 2 s. |
| `OneWay.NobodyHangsBetweenTheLastTwoSites`, `LongWays.NobodyHangsBehindSixCutsAmongFourSites`, `NoWayRound.ClientsAreResetThoughNoVerdictComes` | `NoTcpClientHangs...`, `TcpClientsAreReset...`. TCP is judged as before. |
| `ReusedPorts.ASparseFlowIsRefusedWhicheverIdsItDraws`, and `...AtABusyForwarder` | `ASparseFlowGoesOnWhicheverIdsItDraws`. No forwarder keeps fingerprints that a flood could push out. |
| `ReusedPorts.AnIpv6FlowThatRepeatsItsDatagramsIsResetInTime`, `Stays.AUdpClientThatSlowsDownIsResetInTime`, `Stays.FourSparseDatagramsAtAnIsolatedSiteShowNone` | `WaitingFlows.AUdpFlowThatIsCutOffGetsNoErrorAndGoesOnWhenTheSplitEnds`, for three paces, with and without marks, at a half and at an isolated site |
| `CutOffFlows.ASparseOneIsAnswered...` | `OneThatIsLeftAtAnIsolatedSiteGetsNoErrorAndGoesOn` |
| `ReusedPorts.OnlyAFlowThatMayHaveBeenCutOffWaitsAtItsGate`, `CutOffFlows.DatagramsThatWaitAtTheGateOutlastItsHandover` | `NoFlowWaitsAtItsGateInASplit`, `OneThatReachesItsHostAfterAPauseIsServedAtOnce` |
| `Decision.CutAnswers...` (three) | `CutEndsNoUdpFlow`. `CutNeedsNoWay` has the same rows for TCP. |
| `Stay.BelongsToOneUdpSocket`, `BeginsAnewAfterAPauseThatIsLongForThisClient`, `OfASteadyTcpClientEndsWithAPause...` | UDP has no stay. The TCP rows are in `BeginsAnewAfterASecondsPause` and `EndsWithAPauseInWhichATcpClientWentOnReading`. |
| The judges' own tests of those rules, in `tests/lab`, `split_test.cc` and `reset_grounds_test.cc` | Tests of the new rules, each with a case that must fail |
| The drills `udp-passes-a-split`, `udp-without-marks` and `split-during-stall` had floors on resets. | They have ceilings, and higher floors on survivors or only the lost site's resets. Their loads and faults are the same. |
| `ending.pml`'s `OPENING`, with four planted bugs | Deleted. It modelled only the error that is gone. |

## Expected failures

- Eight wrong resets of UDP flows and one of TCP are ordinary tests now, in `ReusedPorts`, `WaitingFlows` and `Stays`. Three of late copies are cases of `AUdpFlowOutlivesLateCopiesOfItsTuplesLastFlow`.
- `AClientThatVisitsACutOffSiteTwiceGoesOn` played UDP, which is cured and is among those eight. It now plays TCP, as the one test of that forced case.
- `AUdpFlowThatOpensAsItsHostIsCutOffGetsItsSecond` is deleted, as a second test of an isolated site that looks dead. `UdpFlowsOfAnIsolatedSiteGoOn` stays, and also plays a flow that opens in the cut.
- Thirteen late answers and resets of UDP flows in a split, or with no majority, are the accepted limit. Their scripts are cases of `WaitingFlows`, `NoMajority` and `Attempts`, or are deleted where those already play them.
  The UDP halves of `ASparseClientAcrossASplitIsResetInTime`, `AClientThatChangesForwarderInASplitIsResetInTime` and `ClientsWithNoWayRoundAndNoVerdictAreResetInTime` went likewise.
- `KnownIssueTies.OfFartherSitesBesideADarkOneRefuseNobody` is an ordinary test. It now also plays clients that send once a second, and counts its 2 s from their first datagrams.
- `Scripts.AUdpFlowWhoseVotesAreSplitIsAnsweredInTime` took refusals as its sign that votes were split. It now demands that every flow opens, and that some round has gone over to the other host.
- `KnownIssueNoEtcd.AUdpFlowIsAnsweredInTimeBeforeEveryHostIsHeard` is part of the same limit. `NoEtcd.ANewUdpFlowIsAnsweredThoughAHostIsSilentToo` and `OnlyTheSilentHostsUdpFlowsEnd` demanded a startup forwarder's error beside a silent host.
  They now demand none until etcd is back, and the same answers within 4 s of that.
