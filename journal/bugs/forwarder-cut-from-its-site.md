# A forwarder that loses its own site

**Found by** a model-labelled tester, with kernel sockets.

| Seen | Cause | Fix |
|---|---|---|
| A monitor that lost its site's network reset healthy hosts' players, and later retired the hosts. Two that lost each other took each other's seats 20 times a second. | Only the path to a live peer is gone round, and each took the other for dead. | Reports to siblings also go through another site. Only a forwarder that a quorum hears unseats another. A second detour leaves the site. |
| Forwarder 29 of 30, cut off from everybody, kept its route for 5.9 s. | It went by its last view, until its walk for monitors reached its own number. | One that hears nothing for 200 ms is a last resort. Each step of the walk is twice as long as the last. |
| With `forwarder drain` in one site and `site drain` in another, the third's loss left no route. | Only whole sites' drains counted. | A drained forwarder stands in if no live one is undrained. |

**Cost.** Two more relayed reports a beat for each monitor. In a site with no traffic, the loss of all three monitors lowers the others' routes until the next ones answer.

**Tests.** `OneWay.AForwarderThatLosesItsOwnSite...`, `OneWay.AForwarderThatHearsNothing...` and `DrainTest.ASiteWhoseForwardersAreDrainedOneByOne...`.
