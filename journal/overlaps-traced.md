# A site loss beside another fault, traced

## The problem

[The independent check](independent-check.md) left 23 of 109 overlapping drills broken, most of them untraced. So 540 small drills were drawn, each a site loss
with one or two other events up to 2 s from it, on 6 sites mostly, and a third on Kestrel's links. 47 broke. A sweep in the simulator then tried six second
faults at random offsets, and its traces gave the causes. Another 540 drills were kept back, and run only before and after.

| Kind | Cause | Change |
|---|---|---|
| A surviving site lags: up to 52 late resets a drill | Its ingress had lowered its route, so it wanted proof that the client was still there. The router had taken the client away. | If the host is dead and a quorum of sites is in sight, it needs no proof. |
| An answer to a probe comes late, on long links | The lookup waited for the farthest home. If that never answered, no timer marked the end of the 600 ms. | Witnesses that all name a dead host are enough for a TCP reset. The wait has its timer. |
| A few silent clients in every drill on long links | The second probe took a quicker way than the first, came within 500 ms of it, and was ignored. The second prober's came beside it. | The second round is 30 ms later, and the second prober's a round trip later, up to 200 ms. |
| A site dies while a monitor sleeps | The monitor took the site's last reports for new, and vetoed the verdict. The echoes that had waited made the link look long enough for that. | Reports are aged as beats were. Echoes that waited are ignored. |
| Two more forwarders fail | They were a shard's first two probers, and the others trusted their marks. | A prober moves up. |
| Of three sites, the bypass of a cut link dies | Both others fell silent together, as in an isolation. | A site that was heard only through a relay is not counted with it. |
| A cut of under 1 s with no bypass | Packets went into the cut, and TCP's next resend came too late. | TCP packets for a suspect host are also kept, and tunnelled again when it is heard. |
| **Live UDP flows reset** (drill 730401036) | Of four sites, one lost its forwarders and then they split 2\|2. The far half heard two sites die one after the other, and ended their flows unseen. | With no quorum in sight, a silent site's UDP flow is reset only when it sends. |

Every quorum meets the witnesses, so at one epoch they name any live holder. A quorum also guards against homes that have not heard of a newer epoch. For a dead host
that guard was already given up after 600 ms, on one home's word.

## Wrong turns

- **The first form of the witnesses' rule reset a live connection,** in one of 30,000 seeds. A host that the ingress had not heard of counted as retired. Waiting for its trouble had hidden that.
- The ignored probes were first blamed on a busy machine. A log of the probes showed the way's length.
- Reading the homes again as soon as one shows a newer epoch mended 2 of 2,400 runs. Dropped.
- Staggering the second prober only while the first lives mended none. Dropped.

## Figures

Each drill ran once, four at a time on 8 cores. "After" includes the caretaker and the drained last resort, which were made at the same time.

| | Before | After |
|---|---|---|
| 300 drills kept back, 6 sites: broken | 20 | 4 |
| ... late resets; late connections | 76 in 9 drills; 21 in 10 | 1; 5 in 2 |
| 240 drills kept back, 3 to 9 sites: broken | 23 | 11 |
| ... late resets; late connections | 559 in 9; 629 in 11 | 700 in 7; 587 in 5 |
| The 156 traced drills on Kestrel's links: broken; late resets | 35; 129 | 17; 7 |
| Crowd 730401012, 8 runs: late resets | 0 in five runs, 2, 4 and 2,614 | 0 in three, 1, 3, 24, 25 and 73 |
| Edge 730401011, 8 runs: runs with about 85 late resets | 1 | 3 |

Of the 700, 698 are in six drills on three or four sites that lost their majority, or nearly. One of them went from 0 to 123; in 8 more runs a side it had
82 once before, and 66 once after. The crowd and the edge are not mended.

## A stall that runs into a split

[The independent check](independent-check.md) paused a site for 950 ms, and split the fabric evenly half-way through. The far side had begun to doubt the site, had looked
its clients up, and never heard it wake. After 1.3 s of doubt it took the hosts for dead, and reset 6 to 23 connections whose path was whole, in 13 runs of 13.

That verdict by time alone was meant for monitors that restart, and for sites that die one after another. With no quorum it is now given only for a host whose
site is still heard. The others' clients are still probed, and reset once they show that they are routed to this side. A script had 31 wrong resets before, and none after.

The next check still found 24 to 44 such resets, in 30 runs of 30. Until the site wakes, its side is a minority and lowers its routes. The router takes those players across
and back, and the far side believed a packet for 450 ms. Its timer runs from the stall, so it fell due just after they had left. It now wants a packet from after the 1.3 s, as a cut-off site does.
The question was from whom. Each cell is 2 to 4 drills of 3,000 TCP connections; the failures are of 12,000 `cut` seeds.

| A new packet is wanted from | Wrong resets, split 300 ms into the stall | 100 ms into it | Slowest reset in a plain split, s | Failed seeds |
|---|---|---|---|---|
| Nobody | 48 to 50 | 101 to 126 | 1.53 | 3 |
| The clients of a doubted site | 0 | 92 to 115 | 1.53 | 3 |
| Those, and every TCP client | | 0 | 1.87 to 1.90 | 3 |
| Those, and TCP clients with no cached route | 0 | 0 to 1 | 1.53 to 1.90 | 5 |
| **The same, if a home has their route** | 0 | 0 to 1 | 1.53 | 4 |

A client answers one probe in 500 ms, and the agent's nudge has often used that up; hence the 1.9 s, which is too near the promise for every split. The extra seeds are tuples that two failed rounds
had divided, as any split can. Wanting a new packet from UDP newcomers too reset 2 seeds' flows late. So with the split 100 ms into the stall, about 20 UDP flows of 3,000 are still lost.
If the site was really dead, its UDP clients' resets now take 1.78 s and not 1.53.

## Silence that was our own

The last check found two more wrong resets, both as old as 0.1.0. In each, an ingress took its own cut for a host's outage.

| Case | Resets in 3 drills, before | After |
|---|---|---|
| An isolated site returns, and hears a near neighbour first. That looks like an even split, so it raises its route and resets the UDP flows that come back, before the far sites are heard. | 33 to 44 of 1,000 | 0 |
| Two of five sites are cut off for 900 ms, and as that ends a third stalls for 950 ms. The two never hear it in between. | 201 to 225 of 2,000 | 0 |

An ingress now notes when it regains a site while it has no quorum. From then on a host that is not declared dead gets a round trip to be heard, or the whole 1.3 s if a quorum is back. A host that
really died in the cut gets its verdict from that quorum, so its resets do not wait. Restarting each host's time of trouble would have done the same, but the prober, the steward and new flows read that too.
The drill's checker passes the first case, since it allows any reset after a cut of over a second.

## What is left

- **Sites that fall silent together and leave no majority** (drill 730401069: a death 8 ms after a 2|3 split). No message tells the dead site from those across the cut. Only
  resetting every silent client across every split would be in time.
- **Three sites, one dead, and a one-way cut between the others.** The sender still hears the other site, so it suspects nothing, and its connections wait for the cut's end.
- **Three sites that are all apart.** The router may move a client between two isolated sites, and each starts its own wait.
- **A second fault swallows the second answer to a probe,** on Kestrel's links. The next comes 500 ms later, and its lookup can end after 2 s.
- **A bypass's relay fails** while TCP is backing off from the cut. The resend is lost before anybody can know, and the checker has no note of it.
- **A young UDP flow can be refused by a site that wakes** and cannot hear its host: three sites, one dead, a one-way cut, then a pause. 3 of 8 runs before, and 1 of 8 after. [A later change](bars.md#when-in-doubt-a-seconds-silence) ended it.
