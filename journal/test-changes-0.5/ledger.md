# Tests that changed with restored tables and the ledger

| Old test | New test | Why it is as strict |
|---|---|---|
| `KnownIssueARolledBackTable.*`, two expected failures | `ARolledBackTable.RefusesUdpFlowsUntil...`, `.EndsTheFlowsWhoseBackend...` | The same faults. They now demand no second server, an error for each lost flow, and service for newcomers. In the second, all 48 flows are on the restored host. |
| The simulator's judge of resets | It excuses a connection with `has_lost_hold`. | Only those two scripts set that, for the flows whose records they destroy. No drawn run does. |
| Three tests of `Codec` and `Sealer` that pin a `Grant` | The same | They pin its new byte too. |
| `Ledger.*` | The same, with the new interface and some IPv6 | The limits on deaths and on growth are unchanged. The smallest memories have 8 or 16 kB in place of 4, since a block now has 4 kB. |
| `Ledger.GivesUpAShardForWhichItHasNoRoom` | The same, and `.ThatIsFullGetsRoomByMovingItsOldestChain` | The same assertions. A ring frees room only at its tail, so the old script has one more step, which `VoteLog` takes too. |
| `Ledger.TakesAVoteWithMoreIsnsThanABlockHoldsToHaveAny` | `...ThanAPageHolds...` | 128 ISNs must now be kept exactly, where 16 were. More still count as any. |
| `LedgerFileTest.OpensWholeInFormat2` | The same | It writes that format's whole stamp, `2 3`, where it changed only the first digit. |
| `FourthReleasedFiles.KeepAForwardersVotes` | The same | It reads the file at a second start, after the conversion. |
| `VotesTest.TheObserverHearsOfEveryChangeToEveryVote` | The same | Its observer skips the new event for an earlier ISN, which is no state of a vote. |
| Two tests of `FlowTable` | The same in `EitherFlowTable` | They run on both layouts. |
