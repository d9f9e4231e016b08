# Proposals were repeated into congested links

**Found by** [a run of 240 forwarders](../starvation.md#not-done) behind a starved relay.

**Cause.** With no other site in sight, a round's patience is 20 ms. A forwarder with 333 new players a second then sent 9,326 proposals a second.

**Fix.** While no quorum is in sight, a forwarder repeats 200 rounds a second, after a burst of 2,000. The others are proposed again as soon as a quorum is back. The same forwarder now sends 1,066.

**Cost.** None that we could measure. Cuts of 300 to 950 ms between all sites, at 2,000 new players a second for each forwarder, got no more players refused than before.
Lookups keep their limit of 5,000 repeats a second.

**Test.** `LinksThatDeliverNothing.GetNoMoreMessagesThanInACalm`.
