# A UDP flow whose route was lost in a cut was ended at the verdict

## The problem

A drill cuts one of three sites off for 1.4 s, while 300 UDP flows a second open, most on reused ports. Now and then one live flow was reset 1.2 to 1.3 s into the cut,
though a silent site's errors are meant to wait for 1.5 s. It did not come back in 21 runs as it was. With ten times the flows it did, in one run of three.

## The cause

The wait applied only to a flow with a route. If the cut falls between the votes and the host's `Routed`, the other sites have a vote and no route.
They took that for a flow that never opened, and refused it at the verdict. But the host had admitted it, and replies pass a cut. A later flow on the same port inherits that vote.
The window is a round trip wide, which is why it was rare. The reused port, which the drill is named after, was a wrong lead.

## The rule

A vote with no route counts like one with a route, both for that wait and for the wait after a split in three. Only the flow's own deadline shortens either:
if it never opened, it is owed a refusal 2 s after its first datagram.

## What is forced

On long links that deadline can come before 1.5 s into the cut. In one run the site loses power just before its host admits the flow, and in the other it is cut off just after.
The other sites see the same votes, the same silence and the same datagrams, and the first run is owed its refusal. It leaves with 250 ms in hand, like every other, and that much is chosen and not forced. The guarantees say so, and the changelog no longer says "all".

## Tests

`YoungFlows.AUdpFlowThatOpensAsItsSiteIsCutOffOutlivesTheSitesVerdict` cuts at every moment of an opening. Before the change up to 30 of its 48 flows were reset.
