# Ways through several sites

**Found by** a model-labelled review of 0.3.0, and by random sets of cuts in the simulator.

**Cause.** A way round a cut link had one relay at most. With three links cut one way, two sites could each see a quorum and have no such way to each other. Their clients hung for 2.3 s or for good.

**Fix.** A monitor takes the way with the fewest relays, up to the three that a message may have. Relays pass heartbeats round a cut link too. Those clients now go on.

| Of 400 random sets of one-way cuts among 3 to 6 sites | Before | After |
|---|--:|--:|
| Somebody hangs after 2 s | 75 | 14 |
| Somebody hangs after 6 s | 30 | 8 |

**Left.** Those have six cuts or more. Since the fix below, somebody hangs after 6 s in 3 of another 400 sets, which have not been traced:
`KnownIssueWays.NobodyHangsBehindSixCutsAmongFourSites`. Where no way is found and no verdict comes, the reset waits 2.3 s, since a way may yet be found: `KnownIssueDeadlines.ClientsWithNoWayRoundAndNoVerdictAreResetInTime`.

**Failed.** To believe a link whole on its receiver's word alone. It cured the run of that test, and left 11 sets hanging for 8.

**Test.** `LongWays.NobodyHangsBehindThreeCuts`.

## A way round that a silent site broke

**Found by** the simulator (`overlap` seed 8001841 of an earlier build), as a wrong UDP reset. With one link cut and any other site dead, the two ends of the cut took each other for suspect for good, though each knew a way round.

**Cause.** Reports for a silent site are copied through every other site. A datagram that holds such a copy goes straight to its relay, and the relay's own report was in the same datagram. So that went into the cut link.

**Fix.** No copy goes through a site that is itself gone round.

**Tests.** `OneWay.AWayRoundACutLinkOutlastsAnotherSitesDeath` and `LongWays.NobodyHangsBehindElevenCuts` both failed before.
