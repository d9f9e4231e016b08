# The drill passed runs that broke a promise

Found by a model-labelled review of 0.3.0: a second judge faulted 101 of 319 drills, and the drill's own verdict passed 10 of those.

| What passed | Cause | Fix |
|---|---|---|
| A wait of any length behind a one-way cut | The 2 s for a reset were demanded only after a death, or in an even split with no other fault. Elsewhere a cut with no way round excused the delay. | The same deadline holds wherever a client keeps sending to a site that has no way to its server. |
| Every reset of a reused UDP port in a split | A client was taken to stay for ever where it was reset, so a visit of 200 ms counted as the rest of the split. The ground *inherited* allowed others. | The checker follows the router for a second after a reset, as the simulator does. *Inherited* is a wrong reset, as are [*met a long cut* and *unheard*](../hidden-by-the-oracle.md). |

On the nodes of 0.3.0, a site that hears nobody and a site that nobody hears were both `held`. They are now `broken`, with 33 and 31 connections blackholed.

**Cost.** Outside an even split the router may have moved a client that has sent nothing since. So such a wait counts only if the client was seen at that site after the deadline,
or was reset late without leaving it. A client that backs off past the end of an outage of little over 2 s is missed.

**Failed attempt.** Dropping the grounds alone charged 2 of that scenario's wrong resets, where the second judge had 71.
With the router followed, the checker passes 13 of 62. By reading, those are flows whose two packets, a second apart, both met the cut: a client is taken to be where its last packet went.

**Tests.** `Split.PlayersThatAreAcrossOnlyBrieflyMayNotBeReset`, `Split.SoMustOneBehindAnyOtherLastingOutage`, `Resets.AUdpFlowThatInheritsTheOutageOfItsTuplesLastFlowIsWronglyReset`.
