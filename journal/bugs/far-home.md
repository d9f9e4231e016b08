# A home that is reached through a far site refused UDP flows

**Found by** [the simulator](../reviews-0.5/eight-seeds.md), in seed 8315668.

**Cause.** With the path between a site's only two forwarders gone round, each exchange with the local home crossed a long link four times, and the flow ran out of time.

**Fix.** If that way takes over 250 ms there and back, the ingress runs the round itself, as it does when its home is down. The same votes are needed as before.

**Cost.** Such a flow has one round, where others have a second.

**Test.** `LossyPaths.AFarWayRoundBetweenTwoSiblingsRefusesNoUdpFlow`, which was an expected failure.
