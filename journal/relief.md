# A starved node kept its duties

**Found by** the large runs of 0.5.0, and then by [the starved soak](starved-soak.md). An agent that ran a few times a second kept getting new players. Such a forwarder kept its seats, its route and its place as a monitor.

**Cause.** A node was alive or silent, and each heartbeat made it alive again.

**Fix.** Each heartbeat now says whether its node is at ease, busy or starved. A monitor lists a starved node as relieved if few of its peers are even busy. Placement, the steward and the route then use their ordinary ways round it.
The seats move by the unhurried path, one site at a time, so no rule of safety changed.

| The soak's first 190 s, seed 3, one run each | Before | After |
|---|--:|--:|
| Late resets | 65 | 0 |
| Late answers | 498 | 72 |
| Refused | 579 | 349 |
| Late deliveries | 1,384 | 1,121 |

The second run also had [the mended throttle](starved-soak.md#the-resets-traced).

**A wrong turn.** At first a relieved forwarder acted as one that is cut off, and so deferred no SYN. Where the router did not follow, a flood then got 123 players refused. Now only its announcement changes.

**Two regressions,** found by a model-labelled tester. With tables 53% full the sibling overflowed, and about 400 players were refused. With one of three sites dark, nobody got in while the seats moved.
Seats now move only if the siblings would be at most three quarters full, and the other sites are a quorum.

**Cost.** Two small messages, which are sent only in a shortage. They were at first new fields of released messages, which broke the upgrade from 0.5.0, as a model-labelled developer and a tester both found. Relief moves a site's seats twice, and rehashes its players twice.

**Left.** The first 1.2 s, a shortage that many share, and a site's only forwarder, which sends its players away but keeps its seats and stays its hosts' monitor. Single stalls of up to 600 ms relieve nobody, on purpose.

**Tests.** `AStarvedAgent.*` and `AStarvedForwarder.*`, of which two were expected failures, and `AForwarderThatPausesTwice.KeepsItsDuties`. `KnownIssueStarvedDuties.*` shows what is left.
