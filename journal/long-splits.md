# A long even split sent UDP flows to a second server

Found by a model-labelled tester. Clients that ignore errors sent from one half of the sites to hosts in the other, for 310 s. The gates took the flows for idle and released them, and after the repair they opened elsewhere.

A gate with no quorum in sight now ends no UDP flow, and once that has lasted 15 s each flow's 300 s begin again at the repair.

A second tester found the same for a dead host's flows, in a split of 175 s. The homes beyond the cut heard nothing of them and dropped their votes, and as the witnesses they overrode the others'.
After such a split a home now takes every lost UDP tuple to have been heard at the repair.

**The cost.** Ended flows stay for up to five minutes after such a split. No flow opens during it, so the tables do not grow.

**What is left.** A client that the router leaves for 300 s (160 s if its host has died) at a site which is cut off from the majority. The majority cannot tell that from a dark site, and if flows did not end while one is dark, they would fill the tables.
`KnownIssueLongSplits.AUdpFlowOutlastsItsClientsStayAtAnIsolatedSite` runs both.

Tests: `LongSplits`.
