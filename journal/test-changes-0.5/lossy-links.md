# Tests changed with the reports of arrivals

| Old | New | Why it is as strict |
|---|---|---|
| `KnownIssueLossyPath.IsGoneRound`, an expected failure that allowed 64 losses | `LossyPath.IsGoneRoundThoughItLosesInBursts` | It has the same workload, and allows no loss. |
| `LossWatch.*` fed the class sequence numbers. | `Copies.*` feed it gaps, since `Intake` now finds those. | The limits are the same. `LossyLink.DatagramsGoTwiceOnceLossesAreSeenAndArriveOnce` is unchanged, and covers the way from numbers to copies. |
| `BrokenPath.MessagesToANodeThatNobodyReaches...` expected `Reach`. | It expects `Probe`. | Only the message's name has changed. |
| `VerdictsTest.TheViewLeavesOutANarrowLink...` set the receiver's `misses_large`. | It sets the senders' losses. | The links and the expectations are the same. |
| The tests in `tests/xdp` read sets of ports. | They read the sets from the counts. | The expectations are the same, and the header's new bit is checked too. |
| `StartupForwarderTest`'s plug put its delayed datagrams in the wired fabric's one queue. | It keeps them until they are due. | The test was wrong: its 100 ms also held up the datagrams between all other nodes, whenever the startup forwarder sent a pong. `APacketThatIsPassedOnKeepsItsDeadline` failed once pongs left at other moments, because a lookup's hops took 50 to 75 ms each in place of 5. The delay of the passed packet, the ages and the expectations are the same. |
| The simulator drew `broken-path` in 4% of runs, and `sim.broken_path_seeds` had 60. | 2%, and 66 runs. The new `lossy-path` has 2%, and 40 runs. | The six more make up for the five or so that `sim.quick_seeds` loses. |
| The drill excused any loss on a link. | It does not excuse loss that had a way round for a second. | It only excuses less. |
| The dissector's test of field names took any indented statement for a member. | It takes only those at a member's indent, and reads `wire/tunnel.h` too. | `PortCounts` has functions with bodies. Every member is still compared. |
