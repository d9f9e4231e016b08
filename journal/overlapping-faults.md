# Resets when faults overlap

## The problem

[Two faults at once](two-faults.md) left resets at up to 4.1 s, and silent clients that waited for a majority to return.
The slowest resets of one site loss had also gone from 1,400 to 1,640 ms, and nobody knew why.

Three things showed where to look. Six broken drills of [the independent check](independent-check.md) were read for their
causes. A sweep in the simulator tried each second fault at eleven offsets from a death, for three lengths, on 3 to 6 sites.
And 360 small drills mixed a death with one or two other faults.

| Kind | Seen | Cause |
|---|---|---|
| No majority left | Five of the six drills; silent clients waited until a site came back | Probes began only when a majority doubted the site. |
| A host dies as its monitors restart or stall | 2,010 to 2,380 ms in the sweep, on any number of sites | The new or woken monitors counted its silence from nothing. |
| A host dies while one of its monitors is paused | 2,000 to 2,300 ms in the sweep; 108 late resets in one drill | The monitor woke to the host's last beats and took them for new. |
| A verdict wakes nobody | 1,570 to 1,640 ms for one site loss on Kestrel's links | See below. |
| A cut link to a site with no forwarder | Connections stalled until the cut ended | Only a site's monitors could say who reached it. |

## Doubt with no majority

A probe is harmless, but a site that is cut off must not probe every client of the fabric. And in an even split, probes would
get every silent client across it reset, though they can go on when it heals.

| Option | Outcome |
|---|---|
| Probe whenever no majority is in sight | Every isolated site would probe all clients for 12 s, since no mark reaches it. Not built. |
| A site that is already doubted has no say in the next doubt | Written first. It needs the last view, and misses a site that dies during an even split, where nobody is doubted. |
| **Doubt a site that nobody in sight hears, if it fell silent alone, or with fewer sites than are left** | Chosen. It needs no memory. "Together" is within half the longest round trip and three beats. |

A site whose hosts still answer has only lost its forwarders, and is not counted among the silent.

Doubt starts probes. Retiring a host still takes a majority. An isolated ingress resets a client only
for a packet that comes after 1.3 s, as before. That showed a clash: the round of probes at 1,020 ms used up the client's one answer in
500 ms, and the answer that counted came at 1,870 to 2,020 ms. An isolated home now puts that round off to 1.3 s. The ingress also
stopped waiting 600 ms for homes that are out of reach. With three sites the slowest reset in the sweep is then 1,650 ms.

## A doubt outlives its monitors

There was one special case already: a host's suspicion carried over when its site fell silent. The way back, from a silent site to new
monitors that have not heard the host yet, lost it. The special case is gone. Each node now keeps, for every other, since when it has been in
trouble and in doubt, whoever reports it. After 1.3 s of doubt it is dead, except to a site that is isolated.

A paused monitor's clock stands still, so that it accuses nobody when it wakes. But a host that is still silent 400 ms after the pause was
silent during it too. The pause then counts, less 350 ms, since two short stalls may have followed each other.

One monitor's word clears a host, so a woken monitor abstains on a host whose only beats are old, and says nothing for its first 10 ms.
The first version then counted the whole pause against the host, though an old beat showed that it had lived through most of it. The simulator
found a client reset 840 ms into an agent's outage, with the other monitors paused too. The silence now counts from that beat.
Abstaining on every host until its next beat would be simpler. But after a stall of the whole machine no host would take connections for a moment.

*Not taken:* other sites' monitors could watch a silent site's hosts. Every report would then list all the hosts of a dark site.

## The missing 240 ms

The first guess was the pacing of probes, which was added after `baseline`. It was wrong: the late clients were all at one ingress site, and
their resets ended at that site's timer for stranded clients.

What a node hears for itself overrules a verdict, and did so for 1,150 ms. The monitors count from a host's last beat, and the ingress from its last
datagram, which can be 50 ms later. So the verdict could come first, wake every waiting case, and find the host only suspect. Nothing woke them
again. It takes a busy host, and a site that is about as far from the dead one as the majority's word is, which is why even sites hid it.

A datagram now overrules a verdict for 1,050 ms, and any change of health is news, also one that only time brings. The prober had its own timer for the
same gap, which is gone.

## A bypass for hosts with no forwarder

Such hosts already beat to the other sites. They now flag a beat if that monitor's views reach them directly, so one flagged beat that
comes directly shows a link that works both ways. The monitor reports it as it would a report from that site, and the bypass is chosen as usual. The
hosts answer through the relay that the far site's view names. No message changed. An older agent never sets the flag, and gets no bypass.

## Who probes first

A home's rank was its place among the live homes, rotated by the shard. One restarted home changed every rank, so homes that saw it differently could leave a shard with no
first or second prober. Each shard now has a fixed shuffle of the sites, and a site that is catching up goes last. In 15 drills on Kestrel's links, with a site's forwarders
restarted 0.3 to 1.4 s before another site died, the two slowest went from 2,245 and 1,564 ms to 1,602 and 1,345. That is one run each, and the simulator did not show it.

## Figures

Each drill ran once, with 1,260 connections, five at a time on 8 cores. "After" includes the changes made to lookups and seats at the same time.

| | 0.1.0 | After |
|---|---|---|
| 192 drills on 3 to 6 sites, a death and one other fault: late resets | 1,412 in 9 drills | 164 in 1 |
| 168 drills on 6 sites, mostly Kestrel's links, a third with three faults: late resets | 144 in 8 | 16 in 6 |
| ... late connections | 195 in 12, all with a cut to a site with no forwarder | 2 in 2 |
| `kestrel-uneven`, shortened, at 60,000 connections: runs whose slowest reset took over 1,550 ms | 3 of 12 | 0 of 9; the slowest took 1,499 |

The one drill that was left in the first row lost a site and another's forwarders at the same moment. It led to the rule about hosts that still answer.

| Independent drill | Its faults | Late resets before | After |
|---|---|---|---|
| 91571007 | Of four sites one is frozen, and another dies | 73 | 0 |
| 5119005 | Of three, one has no forwarder, and another dies | 93 | 0 |
| 5117001 | Of three, one is isolated, and another dies | 77 | 2 |
| 14489001 | Of three: a host reboots, its site's forwarder restarts, another site dies | 117 | 40 |
| 31907007 | A site dies 131 ms into a 3\|4 split | 44 | 61 |
| 83311005 | Of three, one is isolated, and another is dark for 200 ms | 19, and 245 in an earlier run | 278, and 0 in a run halfway through. Not traced. |

## What is left

- **Sites that are lost at the same moment, and leave no majority,** look like a split. Their silent clients are reset when a majority is back, or when they send.
  So it is when, of three sites, the one that bypasses a cut link dies. Probing then would reset every silent client across a real split.
- With three sites, one isolated and then another dead, the router returns players to the isolated site. It doubts nobody, and resets them at 2.2 to 2.8 s in the sweep.
- On Kestrel's links a second fault can still swallow one answer to a probe, and the next comes 500 ms later: 1 to 6 resets a drill at up to 2.3 s, and 4.8 s with three sites lost.
- Marks are trusted again 2.3 s after a death. If an ingress and its deputy both die, and the router takes longer than that, a silent client is not reset until it sends.
  The simulator showed it with a router of 3 s. Distrusting marks for longer would probe every client of the dead site ten more times.
