# Three figures of a drill misled

**Found by** a tester of the limits, while tracing [the collapse](collapse-after-a-loss.md).

| How it showed | Cause | Fix |
|---|---|---|
| A stop of the relay's threads for 480 ms made a fabric collapse, and the run counted as valid. | Only the 99th percentile of the relay's lateness was judged. The wait in its sockets before a pass was not counted at all. | That wait counts. One stall of over 150 ms voids a run that has a violation, unless the whole machine stood still. |
| `fabric_delay_ms` reached 36 s, with nobody late. | A server reported a packet only if its site differed from the last one's. An overtaken packet then hid a move, and the client's next write was timed in its place. | An overtaken packet shows no move. No move is timed by a packet if a later one than the move has come before. |
| Starved voters gave 17,000 `wrong_refusals`. | An ingress says `busy` only if it is crowded itself, and otherwise `timeout`. The drill excused only `busy`. | It excuses both, during an overload that it has measured itself. |

The forwarder's counters have not changed, since an ingress cannot tell a slow voter from a slow link.

**Tests.** `Relay.CountsTheWaitInItsSocketsWhileItStalls`, `Report.OneStallOfTheRelayVoidsARunWithAMiss` and `Checker.AnOvertakenPacketHidesNoMove`.
