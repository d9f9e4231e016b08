# The wait at connect

No server sees a connection until four sites of six have recorded it. In the plain round the grants return to the ingress, which then
sends the packet. That costs the trip to the third-nearest other site: 118 to 186 ms on Kestrel's links. The aim was to halve the median
with no promise weakened. We built two ways, and worked out a third.

## Way 1: the grants converge on the host's site

The ingress offers the packet to the shard's home in the host's site, the *collector*. The other homes send their grants there too, and
it admits the packet at the fourth. The wait shrinks to the detour through the quorum's last home. The plain round still runs, as the fallback.

The hard part is that the packet leaves the ingress before it is known to be safe:

- **Handing the packet on loses the ingress's deadline** (rule 2). A packet that waited without bound could win a round after its first
  server had let go, and reach a second.
- **The ballot cannot stand in for the deadline**, since safety would then depend on clocks agreeing. So the offer quotes a *stamp* that the
  collector gave out earlier, and lapses 3 s after it on the collector's own clock. The deadline and those 3 s fit in the holds' margin of 5 s.
- **The packet goes to a home and not to the host**, so a round that is lost causes no stray packet.
- **The ingress sends the offer, not the home that runs the round.** A paused runner could hold the packet without bound, and then quote a fresh stamp.

The model has this path as `COLLECT=1`, and finds it safe with 3, 4 and 6 sites. It finds a misrouted packet if offers never lapse, or if
a hold or the wait after a retirement does not outlast them.

## Way 2: prefer nearby hosts

Two patches in `experiments/wait_at_connect/` change only the choice of host. One prefers the ingress's own site, the other that site and
its nearest neighbour. A third patch turns the collector off. A host in the ingress's own site never needs one, so "own site" has one row.

## Measured

```sh
experiments/compare.py wait_at_connect ~/wait    # 30 drills: 6 minutes
```

3,000 new connections a second (Kestrel's lobby at scale 0.002) for 6 s, with 20 ms to the client and no fault. The *wait* is each
connection's setup time less the round trip from its client to its own server. About 4 ms of it are the lab's hops, which a design with no
round shows too. Bytes are wide-area, for each connection. Each figure is the median of 3 seeds, at commit 88e1b49.

| Links | Design | Setup p50, ms | p99 | Wait p50, ms | mean | p99 | Table bytes | Tunnel bytes | Forwarders' CPU, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Kestrel's | plain round | 334 | 557 | 166 | 165 | 200 | 600 | 542 | 7 (7-11) |
| | **converge (the product)** | 258 | 494 | **81** | 87 | 193 | 710 | 564 | 7 (7-12) |
| | own site | 184 | 215 | 164 | 162 | 195 | 611 | 0 | 7 (6-12) |
| | two nearest, plain round | 213 | 334 | 164 | 162 | 194 | 613 | 317 | 7 (7-11) |
| | two nearest and converge | 197 | 270 | 161 | 143 | 196 | 656 | 323 | 7 (7-11) |
| 40 ms | plain round | 106 | 114 | 46 | 47 | 54 | 610 | 567 | 6.2 (5.7-8.7) |
| | **converge (the product)** | 86 | 106 | **26** | 29 | 49 | 724 | 582 | 7.3 (6.4-8.0) |
| | own site | 65 | 73 | 45 | 46 | 54 | 600 | 0 | 6.1 (6.0-7.1) |
| | two nearest, plain round | 105 | 113 | 46 | 46 | 55 | 607 | 336 | 6.0 (5.8-8.4) |
| | two nearest and converge | 80 | 98 | 44 | 37 | 53 | 629 | 344 | 7.1 (6.6-9.8) |

No run was void, broke a promise or refused anybody. The seeds' median waits lie within 3 ms of each other. CPU varied more with the
machine's other load than with the design, so it decides nothing.

- Converging **halves the median wait** on Kestrel's links, and cuts it by 43% on even ones, for 18% more table bytes. It leaves the tail
  alone: a host in the ingress's own site still waits for the whole round.
- Nearby hosts **do not cut the wait at all**, and they undo most of way 1's gain, which comes from grants that travel the way the packet must go anyway.
  But they cut the *setup time* more than way 1 does, because the path itself is shorter. So is every later packet's.
- They pay in a site loss, since a site's players and their servers now fail together. In `usual_designs/drills/1-site-loss.toml` the dead
  site has 30% of the players and a sixth of the servers:

| Hosts | Connections reset | Moved and survived |
|---|--:|--:|
| any site (the product) | 861-906 | 1,326-1,412 |
| two nearest | 1,517-2,036 | 791-806 |
| own site | 1,596-1,661 | 0 |

Each of the five programs also ran `simulate --runs 1000` at commit 3ed816f. Four broke no promise. "Two nearest and converge" reset a live
UDP flow in seed 172, a `race`. The product did the same in 1 of 2,000 `race` seeds (242), so the patch is unlikely to be the cause. At 88e1b49,
2 of 300 seeds had reset a live connection with "two nearest, plain round", and both pass at the later commit. No seed misrouted a packet.

## Way 3, not built: grant whole hash slots in advance

If a majority had granted each Maglev slot to a host beforehand, a SYN could be forwarded at once. `wait_at_connect/predict.py` works out
each design's wait from the round trips. For those that were built, its means are 6 to 9 ms under the measured ones.

| Kestrel's links, any host | Wait p50, ms | mean | max |
|---|--:|--:|--:|
| plain round | 158 | 156 | 186 |
| converge | 74 | 80 | 186 |
| slots granted in advance | 0 | 0 | 0 |

The median setup would fall from 258 ms to about 180, as for [the designs with no round](usual-designs.md). The risks:

- **A connection whose ingress and host die together**, before any copy of its entry has left the site. The slot still names the dead host,
  so a client that sends can be reset. But nobody knows the tuple, so a silent client cannot be probed, and hangs. And its resent SYN looks
  like a new one, so the slot must refuse everybody for 140 s, or risk a second server.
- **Slots change hands** at every new server, drain and weight. The old owner's connections last for hours, and a resent SYN for
  140 s, so each change needs a fence at every ingress or gate, and then rounds for single tuples until every old one is known to a majority. In Kestrel's
  scenario a weight changes every 3 s. That is today's protocol plus a second one, and the handover between them.

## Choice

The product converges, and chooses among all hosts. It is the only way built that cuts the wait itself, and it changes nothing about who
survives a site loss. Nearby hosts suit a service that values its round trip above its players' survival, and would belong in a per-service
setting. They must not be the default: with "own site", not one player of a dead site is saved. Slots granted in advance would remove the wait,
but as they stand they weaken the promise of a reset.
