# Tests that changed with the forgetting of hosts

| Old test | New test | Why it is as strict |
|---|---|---|
| `KnownIssueADeadHostsUdpTuple.StaysClosedThoughEveryNodeLosesItsMemory` | The same in `ADeadHostsUdpTuple` | It now demands no second server. The twin must be served after 163 s, where it was served after 10: the accepted price. |
| `KnownIssueLateLedgers.*`, `ListedTuples.StayClosedThoughAgentsRestartAndLedgersAreLate` | `ALapsedHost.KeepsItsTuplesClosedThoughAgentsRestartAndLedgersAreLate` | The same script, and newcomers must be served too. |
| `KnownIssueOldLedgers.*` | The same in `Ledgers` | It passes. |
| `Ledgers.KeepAForgottenHostsTuplesClosed{WhileTheirClientsSend,ThoughAgentsRestartAndSiblingsComeFirst}` | `Ledgers.KeepALapsedHosts...` | Only the stage differs: it demands a lapsed tombstone in place of none. |
| `Ledgers.KeepAForgottenHostsTuplesClosedThough{TheirOwnHolderVotesEarly,AWaitingSiblingRestarts}` | `Ledgers.ThatAnEarlyVoterHasOutdatedLeaveTheTuplesClosed` | The same two scripts, no second server, and TCP at once. **Looser:** UDP newcomers wait 160 s, since the leftovers are gone. |
| `Ledgers.ThatNeverComeBackHoldUpOnlyUdpAndForSeconds` | `...HoldUpOnlyUdpAndOnlyForAVigil` | **Looser** by the accepted 160 s in place of 10. Stricter in that the old tuples must stay closed. |
| `Ledgers.AreAwaitedThoughTheRestartedAgentsHoldNothing` | `Ledgers.AreNotAwaitedWithoutADeadHost` | It demanded the wait of 10 s. Now nobody may be refused. |
| `ListedTuples.StayClosedThoughEveryNodeLosesItsMemoryAndOpenAfterAPause` | `ALapsedHost.KeepsItsTuplesClosedThoughEveryNode...` | Two losses as before. **Looser** by the accepted 160 s for UDP newcomers. |
| `ListedTuples.AreWrittenOnlyWhenTheyChange` | `ALapsedHost.OpensEachTupleWhoseClientHasPausedAndCostsNoWrite` | No write to etcd as before, and the other tuples must open. |
| `ListedTuples.TakeTheRoomThatOthersLeave` | None | There is no list to fill. |
| `ADeadHostsUdpTuple.StaysClosedThoughHomesAreReplacedInThatWait` | The same | It looks twice for a second server. The new homes catch up 100 s later, since they listen themselves. |
| `RegistryTest.ClosedTuplesOutlastEveryForwarderAndGoWithTheirKey` | `RegistryTest.TheHostsOfAnEarlierReleasesClosedTuples...` | Nothing writes the key. It is read as 0.4.0 wrote it, and must go. |
| `KnownIssueOlderTable.IsGivenUpThoughItHasTheLastBeat` | `OlderTable.ThatHasTheLastBeatGivesNoFlowAway` | It demanded that the table be given up, which nothing can know. The same copy must now lose no flow, at once or after 290 s. |
| `KnownIssueRestored.ResetsNobodyThoughMostSitesHaveJoinedIt` | The same in `RestoredEtcd` | It passes, for 20 s in place of 2, in eight variants in place of one, and no other host may get a flow. |
