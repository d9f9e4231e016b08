# Ways through several sites

**Found by** a model-labelled review of 0.3.0, and by random sets of cuts in the simulator.

**Cause.** A way round a cut link had one relay at most. With three links cut one way, two sites could each see a quorum and have no such way to each other. Their clients hung for 2.3 s or for good.

**Fix.** A monitor takes the way with the fewest relays, up to the three that a message may have. Relays pass heartbeats round a cut link too. Those clients now go on.

| Of 400 random sets of one-way cuts among 3 to 6 sites | Before | After |
|---|--:|--:|
| Somebody hangs after 2 s | 75 | 14 |
| Somebody hangs after 6 s | 30 | 8 |

**Left.** Those have six cuts or more, and the last eight have ten or more. Heartbeats are copied through every site, so a node can be heard by a way that no packet is given:
`KnownIssueWays.NobodyHangsBehindElevenCuts`. Where no way is found and no verdict comes, the reset waits 2.3 s, since a way may yet be found: `KnownIssueDeadlines.ClientsWithNoWayRoundAndNoVerdictAreResetInTime`.

**Failed.** To believe a link whole on its receiver's word alone. It cured the run of that test, and left 11 sets hanging for 8.

**Test.** `LongWays.NobodyHangsBehindThreeCuts`.
