# One dark site shut out every new UDP player

**Found by** the model-labelled tester of the core's fixes. One of three sites was dark, and short flows filled the other hosts' tables. 325 s later none of 200 new players got in, where 0.5.0 served all.

**Cause.** [No idle UDP flow ends while a site is silent](client-at-a-silent-site.md), since its client may be sending there. Such flows kept their room, and `drain --wait` waited for them.

**Fix.** A hold that only a silent site keeps is *overdue*. It counts for no backend, so drains and `site remove` end. Once the table, the service's share of it or the unconfirmed flows' share is half used, the gate sheds overdue holds.
It keeps their votes and a Bloom filter of their tuples. A client that does come back is led to the same gate, and gets errors. Flows that last came through the silent site are never shed, as in 0.5.0.
The model is unchanged: to it, a shed flow is a hold that delivers nothing.

| Also considered | Why not |
|---|---|
| Forget the oldest flows when the tables are full | It brings the second server back. |
| The cut-off site remembers its clients | The router may move them away before the repair. |
| A cut-off site withdraws its route, and so is dark | The last of three sites cannot tell that it is not cut off, and would refuse nobody. |
| Shed every overdue hold at once | A client with a fixed port would be refused where there is room to serve it. |

**Mistakes of the first version,** found by the model-labelled tester of this fix. A host that had shed all its flows left as an idle one, with no tombstone, and 90 of 90 clients reached a second server.
Overdue holds still counted against `flows_per_address`. And a service's share was compared with the whole table's size, so its flows were shed too soon.
A returning client that was refused got no hold, so its votes went 300 s after the site's return though it still sent. Each such client now renews the shed flows' time. The holds of the others counted as unconfirmed, and took new players' places.

**Cost.** One bit of the table's header, a spare word of a UDP hold, and up to 32 MiB in an agent that sheds. A shed client gets errors until the site is back or retired and it has paused for 300 s.
The filter does not outlive its process. The next agent takes any UDP flow that needed a second round for a shed one. A rebuild with no ledger refuses UDP for as long as a host has shed flows.

**What is left.** The forwarders still keep 37 bytes for each ended flow, up to their limit, and a dead host's tuples stay closed. The other sites cannot tell an ended flow from one whose client is at a cut-off site, so finite tables must in the end refuse or risk a second server. We chose the refusal.
So the two tests of ledgers still retire the dark site before they expect a dead host's tuples to open.

**Tests.** `ShedFlows.*`, `OverdueFlows.*`, and in `LongSplits` `ADarkSitesIdleUdpFlowsHoldUpNoDrain`, `NorDoThoseThatHaveLeftIt` and `AShedFlowsVotesStayUntilItsClientCouldHaveBeenHeard`. `KnownIssueLongSplits.ADarkSiteKeepsNoVoteOfAnEndedFlow` shows what is left.
