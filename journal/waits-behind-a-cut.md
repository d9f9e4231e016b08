# The drill passed runs that broke a promise

Found by a model-labelled review of 0.3.0: a second judge faulted 101 of 319 drills, and the drill's own verdict passed 10 of those.

| What passed | Cause | Fix |
|---|---|---|
| A wait of any length behind a one-way cut | The 2 s for a reset were demanded only after a death, or in an even split with no other fault. Elsewhere a cut with no way round excused the delay. | The same deadline holds wherever a client keeps sending to a site that has no way to its server. |
| Every reset of a reused UDP port in a split | The ground *inherited* allowed it. | It is a wrong reset, as are [*met a long cut* and *unheard*](hidden-by-the-oracle.md). |

On the nodes of 0.3.0 the review's scenarios of a site that hears nobody, and of a dark site beside a one-way cut, were `held`. With the new checker they were `broken`,
with 39 and 10 connections blackholed, on nodes that had only the first small fixes.

**Cost.** Outside an even split the router may have moved a client that has sent nothing since. So such a wait counts only if the client was seen at that site after the deadline,
or was reset late without leaving it. A client that backs off past the end of an outage of little over 2 s is missed.

**Tests.** `Split.SoMustOneBehindAnyOtherLastingOutage`, `Resets.AUdpFlowThatInheritsTheOutageOfItsTuplesLastFlowIsWronglyReset`.
