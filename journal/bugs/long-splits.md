# A long even split sent UDP flows to a second server

Found by a model-labelled tester. Clients that ignore errors sent from one half of the sites to hosts in the other, for 310 s. The gates took the flows for idle and released them, and after the repair they opened elsewhere.

A gate with no quorum in sight now ends no UDP flow, and once that has lasted 15 s each flow's 300 s begin again at the repair.

A second tester found the same for a dead host's flows, in a split of 175 s. The homes beyond the cut heard nothing of them and dropped their votes, and as the witnesses they overrode the others'.
After such a split a home now takes every lost UDP tuple to have been heard at the repair.

**The cost.** Ended flows stay for up to five minutes after such a split. No flow opens during it, so the tables do not grow.

## A site that is cut off alone

The majority cannot tell it from a dark one, and it keeps the clients that have no other route. So a gate also keeps each UDP flow whose last packet came through a silent site, until 300 s after that site's return or `site retire`, unless the service has a `udp_timeout_ms`.

**The cost.** While a site is dark, such flows stay in the tables, and `drain --wait` waits for them. They are only those that it had when it fell silent. The test's demand that a dark site's flows end after 300 s had that twin, and now follows `site retire`. It is kept as `KnownIssueLongSplits.ADarkSitesUdpFlowsEndAsIdle`.

**What is left.** A client that the router *moves* to such a site and leaves there for 300 s, though the site has lowered its route; `KnownIssueLongSplits.AUdpFlowOutlastsItsClientsMoveToAnIsolatedSite`. And one that is there for 160 s after its host's death; `KnownIssueLongSplits.ARebootedHostsTuplesStayClosedWhileTheirClientsAreAtAnIsolatedSite`.
Both could be traded for refusals, and were not. To end no flow while a site is dark would fill the tables, so that any long outage of one site stopped all new UDP. To keep a dead host's tuples closed would shut out every fixed port of a dead site until its return.

Tests: `LongSplits`.
