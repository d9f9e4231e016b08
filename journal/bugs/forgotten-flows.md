# Ended UDP flows filled the forwarders beside a dark site

**Found by** the model-labelled review of [the fix for cut-off clients](client-at-a-silent-site.md), as a regression from 0.5.0. [Shedding](shed-flows.md) freed the hosts, but the homes keep every vote, and in the end refuse all new UDP players. It is still open: a cure was built, worked, and was undone.

**Cause.** The majority cannot tell a dark site from one that is cut off, so it takes no flow to have ended.

**The attempt** (d6da1027). A home whose room for UDP was half used audited with a new message, `Crowded`. The gate then gave up an overdue or shed flow, and answered `Forget`.
The cut-off site remembered who sent to it, and the homes kept those clients closed after the repair. With tables of 500 flows, 900 newcomers in 900 s all got in.

**Why it was undone.** A client that went to the site after the cut, stayed 300 s and left before the repair got a second server, with no fault but the cut. The order of harms puts that above any refusal.
For the majority that run is the same as a pause beside a dark site, so finite tables must either open it or refuse newcomers. They refuse, and both messages are gone.

| Also considered | Why not |
|---|---|
| Only the cut-off site's memory, with flows ending at 300 s as in 0.5.0 | A client that the router takes back before the repair would get a second server with empty tables. |
| That site closes its clients' tuples by itself | It cannot know the flows that opened after the cut, so it would shut out every newcomer who had tried during a long split. |
| That site withdraws its route, and so is dark | Clients with no other route go on sending, and nobody remembers them. |

**What stays** only prevents second servers, in two waits that ran on beside a silent site.

- The 300 s for which a doubted table keeps its votes. At their end, its unknown flows count as shed.
- A rebuild's wait for unknown UDP flows. It cannot wait for the site, since that would refuse UDP for as long as it is dark. So such a home counts as having forgotten flows, and a catch-up carries that knowledge.
  A forwarder that has been out of touch for 15 s notes the UDP tuples that it cannot serve, and marks their rounds after the repair. The home denies a marked round for a tuple that has no vote, and keeps that tuple closed until it pauses (`spec/stranding.pml`).

**Cost.** A cut-off forwarder keeps up to 262,144 tuples. After such a rebuild, a newcomer that kept trying at the cut-off site needs a new port, or a pause of 300 s; its refusals count as `table_full`.

**What is left.** After such a rebuild, a client that leaves the cut-off site before the repair can get a second server, as it could before the attempt. The model shows it as `GAP=1`.

**A second attempt, at that remainder.** We built the wait for the site: in `Transfers::time_absences`, a home keeps its vigil only while no site is silent. It covers a stopped host, and not a doubted table.

| On the rig of `forgotten_flows_test.cc` | As it is | The vigil waits for the site |
|---|---|---|
| A stopped host's clients leave the cut-off site before its repair | A second server | None |
| Newcomers that get in after the rebuild's wait, with the site still silent | 10 of 10 | 0 of 10 |
| Newcomers that get in 6 s after the repair | 10 of 10 | 0 of 10 |

It cures that case, and was taken out for its cost. By the order of harms alone it would stay, so this is a choice, and no impossibility.
Every such rebuild beside a dark site would refuse all new UDP players of services with no `udp_timeout_ms`, for as long as the site is silent and for a whole wait more. Serving newcomers after a site's loss is the product's main job.
The second server takes that same rebuild, and also a site that is cut off and not dark, a client that sends unanswered for 160 s, and a router that moves it before the repair.

**Tests.** `StrandedUdpClients.*` and `OlderTable.NorAfterASitesLongSilence`. The expected failures are `KnownIssueSilentSite.*` for the full tables, and `KnownIssueForgottenFlows.*` for what is left.
