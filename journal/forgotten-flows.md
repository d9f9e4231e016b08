# Ended UDP flows filled the forwarders beside a dark site

**Found by** the model-labelled review of [the fix for cut-off clients](client-at-a-silent-site.md), as a regression from 0.5.0 (K10, K133). [Shedding](shed-flows.md) freed the hosts, but the homes kept every vote, and in the end refused all new UDP players.

**Cause.** The majority cannot tell a dark site from one that is cut off, so it took no flow to have ended. But the cut-off site can tell, and its knowledge was not used.

**Fix.** The model came first (`spec/stranding.pml`).

- A home whose room for UDP, or a service's share of it, is half used audits with `Crowded`. The gate then gives up an overdue or shed flow, and answers `Forget`. Below that half, nothing has changed.
- A forwarder that has been out of touch for 15 s notes the UDP tuples that it cannot serve, and marks their rounds after the repair.
- A home that has forgotten any flow denies a marked round for a tuple that has no vote, and keeps that tuple closed until it pauses. A catch-up carries that knowledge.

| Also considered | Why not |
|---|---|
| Only the cut-off site's memory, with flows ending at 300 s as in 0.5.0 | A client that the router takes back before the repair would get a second server with empty tables. |
| That site closes its clients' tuples by itself | It cannot know the flows that opened after the cut, so it would shut out every newcomer who had tried during a long split. |
| That site withdraws its route, and so is dark | Clients with no other route go on sending, and nobody remembers them. |
| The oldest flows first | Neither a vote nor the filter has a flow's last packet. The audit's order is as good as random. |

**Two more waits ran beside a silent site.** The 300 s for which a doubted table keeps its votes did give a second server. At their end, its unknown flows now count as shed.
A rebuild's 160 s cannot wait for the site, since that would refuse UDP for as long as it is dark. Such a home now counts as having forgotten flows.

**Cost.** Two messages, which 0.5.0 skips. A cut-off forwarder keeps up to 262,144 tuples. If flows were forgotten, a newcomer that kept trying at the cut-off site needs a new port, or a pause of 300 s; its refusals count as `table_full`.

**What is left.** A client that goes to the site after the cut, stays 300 s while the tables overflow, and leaves before the repair. For the majority that run is the same as a pause beside a dark site, so finite tables must either open it or refuse all newcomers. The model shows it as `GAP=1`.
A dead host's tuples still stay closed while the site is dark: they do not grow, so the lesser harm can be kept there.

**Tests.** `ForgottenUdpFlows.*`, `StrandedUdpClients.*`, `OlderTable.NorAfterASitesLongSilence`, and `KnownIssueForgottenFlows.*` for what is left.
