# Review of the promises after the new tables, panels and lossy links

A model-labelled review, by a model that wrote none of this code. It covers the changes since 4e8acdea.

The drills had every node as its own process, fresh seeds, and eight or more kinds of TCP and UDP players in both families. A second judge read their histories, and ignored the drill's excuses.
They ran on four cores of a busy machine, mostly two at a time, on builds from 87937062 to edf0394a. The largest had about 5,500 connections, so they say nothing of scale.

## The promises

There were 68 drills with 1.25 million attempts, four upgrades, and four runs on Linux's sockets. The drill itself called 32 of the 68 held, 23 excused and 13 broken.

| Promise | Verdict | Evidence |
|---|---|---|
| One server, and every byte right | Held in every drill. **Broken by a restored table.** | No drill had a second server, a stray or doubled packet, a wrong byte or a wrong reset. See [below](#restored-tables). |
| At most 1 s of added delay through one fault | Nearly held | Four sparse UDP flows were about 1.03 s late after an agent's restart, in 157,000 attempts. Four more were in an isolation of 1.4 s, which is beyond the promise. |
| A reset within 2 s | **Missed in two drills** | In one of eight runs at 88,000 packets a second, a forwarder of the last two sites stood still for 0.4 s, and 87 UDP flows got their errors after up to 3.4 s. Compilers had every core then; we did not find the cause. The other is under N47. |
| An answer within 2 s | Held through one fault | The exceptions were clients whose reused 5-tuple was still open at its server. |
| Every forwarder crashes beside a dead or absent agent | Deadlines slip, as the manual says | On free cores 4e8acdea refused 3,500 of about 120,000 attempts, and the new build 3,600 and 5,500. On full cores the new build refused 27,000. |
| N27, N45: the upgrade from a real 0.4.0 | Held | Nobody with a live server was reset, in 88,000 attempts. Two runs had a host die just before, and accepted again within 2 s of the forwarders' return, as N12 demands of kept ledgers. Answers took up to 4.6 s meanwhile. |
| N47: three copies | Held, but beside lagging sites | 30 drills, 26 of them with more sites than copies. With three of six sites seconds behind etcd, a loss gave one reset after 2.27 s, and two UDP refusals in a calm. Another such run refused a rebooted host's reused 5-tuples in a calm. Neither was compared with six copies. |
| N48: one lossy link | Held | Three drills, with no miss. |
| A site whose links are all lossy | **Worse than before** with `placement = "nearest"` | It sent its players away, across those links. At 30% loss 14 were late and 3 unanswered, where 4e8acdea had none. Nobody was reset. It now keeps such players. In 1 of 300 fresh simulator seeds it was slow to take others back, which is a known issue. |
| N50: routers of up to 59 s | Held | Three drills. The drill's judge, which knows each route's move, charged no late reset. It wrongly called one connection hung, which opened 14 ms before the run ended. |
| A silent host's packets wait at the ingress | Held | Four drills of stalls beside handovers and route shifts, with 57,000 attempts. |
| N52, N53: leased ports | Held | 3,179 matches under 22 kills, handovers and pauses. No port was given twice, no owner's port changed, and `claim list` agreed. |

We did not check N49, N51 or N54 to N57, a fabric of over 48 nodes, an outage of minutes, or a soak.

## Restored tables

[An earlier entry](../restored-tables.md) had found by reading that a restored copy could take back a UDP tuple which had reopened elsewhere. We reproduced it, in simulated time.

| Case | Outcome |
|---|---|
| The flow ended at a closed port, and the site's forwarder restarted | Up to 13 of 13 flows reached a second server. [Fixed.](../bugs/a-restored-hold.md) |
| With that fix, a young copy sent errors to the reopened flows | Fixed. |
| With that fix, an upgrade whose forwarders had been stopped for 25 s lost the latest table of an agent with no witness | Fixed. |
| The copy was written by 0.4.0, and so has no age | A second server. It is a known issue. |
| The flow ended by a release, and the copy is young | A wrong error. It is a known issue. |

## The changed tests

| Change | Verdict |
|---|---|
| The fenced host | As strict. Only the time that it writes has changed. |
| `has_lost_hold` | As strict. Two scripts set it, each demands exactly 48 errors, and the check for a second server ignores it. |
| `ARolledBackTable` with two backends | **A passing half went unrecorded.** With no drain, all 48 flows used to go on. They now get errors, which is the fix's price. |
| The lean lab | As strict. The quick reader compares every payload byte and checks both sums, and hands anything else to the general one. A test compares whole transcripts. On two scenarios it offered 1 and 3% fewer packets than the old lab, with other draws of the rates. |
| A UDP server's goodbye, a vanished client's datagram, overlapping splits | Each excuses more, but only what a perfect fabric would miss or the guarantees allow. |
| UDP resets in a split in three, and loss that had a way round | Stricter. |
| A new UDP flow may wait in an even split | Looser with fewer copies, as its record says, and the same by default. |
| The simulator's seeds in CI | **Thinner for the default.** Half of those with over three sites now have fewer copies, and no runs were added for that. |
| The second SYN, young clients, containers, the ledger, lossy links, slow routers | As strict. |
| The kernel's table in `LentHoldsTest` has its first size, in place of 16 slots | Unrecorded, and as strict. A new test fills it. |

The rests of up to 2.5 ms above 50,000 packets a second trade delay for CPU. Their own entry shows moved packets' p999 at 27 ms, from 16. The ledger's entry gives the ring and the buckets as shares of one profile, and did not time them apart.
