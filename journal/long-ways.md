# Ways through several sites

**Found by** a model-labelled review of 0.3.0, and by random sets of cuts in the simulator.

**Cause.** A way round a cut link had one relay at most. With three links cut one way, two sites could each see a quorum and have no such way to each other. Their clients hung for 2.3 s or for good.

**Fix.** A monitor takes the way with the fewest relays, up to the three that a message may have. Relays pass heartbeats round a cut link too. Those clients now go on.

| Of 400 random sets of one-way cuts among 3 to 6 sites | Before | After |
|---|--:|--:|
| Somebody hangs after 2 s | 75 | 14 |
| Somebody hangs after 6 s | 30 | 8 |

**Left.** Those have six cuts or more. Where no way is found and no verdict comes, the reset waits 2.3 s, since a way may yet be found: `KnownIssueDeadlines.ClientsWithNoWayRoundAndNoVerdictAreResetInTime`.

**Failed.** To believe a link whole on its receiver's word alone. It cured the run of that test, and left 11 sets hanging for 8.

**Test.** `LongWays.NobodyHangsBehindThreeCuts`.

## Two sites that heard each other, and knew no way

**Found by** random sets of cuts, in 3 of 400. Of the 218 ways to cut links among four sites, one had this result.

**Cause.** Reports went round through one relay, so two sites took each other for alive and reset nobody. But a link counted only once its sender had heard that it was whole, and one sender heard nothing of its receiver. Packets went into the cut.

**Fix.** Such a pair, and no other, takes a link on its receiver's word. It costs nothing.

**Failed.** To let relays send reports on by links that might be whole. Sites that had been cut off were then heard, and three more sets hung.

**Test.** `LongWays.NobodyHangsBehindSixCutsAmongFourSites`, which was an expected failure.

## A way round that a silent site broke

**Found by** the simulator (`overlap` seed 8001841 of an earlier build), as a wrong UDP reset. With one link cut and any other site dead, the two ends of the cut took each other for suspect for good, though each knew a way round.

**Cause.** Reports for a silent site are copied through every other site. A datagram that holds such a copy goes straight to its relay, and the relay's own report was in the same datagram. So that went into the cut link.

**Fix.** No copy goes through a site that is itself gone round.

**Tests.** `OneWay.AWayRoundACutLinkOutlastsAnotherSitesDeath` and `LongWays.NobodyHangsBehindElevenCuts` both failed before.
