# A grid inside each site

## The problem

The same load took 10 cores on 30 forwarders and 178 on 1,200, and the whole load took 153 cores on 300 where the smaller fleet's rate would
give 100. [Lanes](lanes.md) bound a forwarder's peers in other sites, but not in its own. We blamed its siblings for both figures.

## What the datagrams are for

`experiments/grid/census.patch` counts them in a drill's twin, so in virtual time. These are 120 forwarders, each with the load of one of 1,200, and `batch_ms = 3`
for the tenth. A pass then has so few messages that 19 siblings cost nearly as many datagrams as 199 would.

| Datagrams a second, for each forwarder | Thin (0.3%) | A tenth | A tenth, first second of a site's loss |
|---|--:|--:|--:|
| To hosts | 104 | 1,704 | 1,521 |
| To its namesakes in other sites | 101 | 1,309 | 1,651 |
| To siblings | 24 | 620 | 2,044 |
| From hosts | 46 | 298 | 349 |
| Heartbeats, views and reports | 184 | 180 | 220 |

**So the guess was wrong for the 1,200.** In a calm, siblings get 15% of the datagrams. Most go to a dozen peers that a forwarder needs in any design, once in
each pass. In a real run of those 120 in slow motion, a forwarder took 0.116 of a core. The kernel's sending was 28% of that, its receiving 8% and sleeping 7%. No function of ours had
over 2%: each pass begins with cold caches. About half of the cost belongs to the passes and the work, and half to the datagrams, at 15 µs each.

With no datagram at all, 1,200 forwarders at a tenth would thus take about 70 cores there. The aim of 50 allows 104 µs for each of 400 passes a second, and a
pass alone has a floor of 75. A thin forwarder wakes about 300 times a second, of which a third is its players' packets. The aim of 25 cores allows it 57 µs each time. **Both aims were missed,**
and with rests of 2.5 ms no routing can meet them. A fleet that is forty times too large pays for being awake.

The guess was right for a fleet that fits its load. One of 300 forwarders has about 120 messages for 49 siblings in a pass, and after a loss its moved players' packets too.

## Options

Datagrams between siblings in a pass are computed, for messages that go to random siblings.

| | Hops | 50 a site, the whole load | 200, the whole load | 200, a tenth | Verdict |
|---|--:|--:|--:|--:|---|
| Directly | 1 | 45 | 24 | 2.5 | Kept for thin loads. |
| Cells, each with a head | 3 | 2.6 | 3 | 2.8 | Written, and dropped before it was built. |
| A grid with a side of √n | 2 | 12 | 22 | 4.6 | It gains nothing with 200. |
| **A grid with a side of at most 7** | 2 | 12 | 14 | 4.2 | Chosen. |

- **Cells** have the fewest datagrams, but a head copies the bytes of seven forwarders twice. After a loss we reckon that at 670 µs of a 3 ms pass, as much as its datagrams had cost. All
  forwarders are full in that second, so each cell would wait for its head. The first draft also sent only the votes' messages through heads. Nearly every batch has a moved player's packet after a loss, so it
  would have helped only in a calm.
- **All traffic through one hub** would leave a thin forwarder one datagram a pass. By the shares above that saves less than a rest twice as long, which adds as much delay.
- **Seats on only 50 of 200 forwarders** would save a quarter of the datagrams at a tenth. But more forwarders would then no longer help in a loss.
- **A lane in only one site** would save another quarter. It helps only packets in user space, and a site's loss would hit a sixth of the forwarders six times as hard. Neither was built.

## What it gains

`experiments/grid/thirty-six.toml` has 216 forwarders, with a site's loss. Both builds ran side by side on 16 cores each, in slow motion, twice. No answer was wrong.

| | Directly | By the grid |
|---|---|---|
| Forwarders' CPU seconds in 4 s | 226, 213 | 206, 197 |
| The busiest node, cores | 0.43, 0.41 | 0.38, 0.37 |
| `fabric_delay_ms`: median; p999 | 19.8, 19.3; 32.5, 32.0 | 24.1, 23.4; 40.7, 38.9 |
| Median handshake, ms | 281, 281 | 285, 285 |
| Bystanders' median delay, ms | 7.1, 7.1 | 7.1, 7.1 |
| Late connections | 517, 489 | 456, 498 |

**The hop is not free.** Here 8% of the CPU costs an opening and a moved packet 4 ms, though the forwarders had time to spare. That build counted all of its siblings toward the 16, and a pass had messages for about 22.
So only those outside a forwarder's row and column now count, since the others save nothing.

`fifty.toml` is nearer to the whole load on 300: four sites of 50, each forwarder with three quarters of that load, and a site's loss. It ran once in the same way, with the final rule. No answer was wrong.

| | Directly | By the grid |
|---|--:|--:|
| Forwarders' CPU seconds in 3.7 s | 254 | 217 |
| The busiest node, cores | 0.53 | 0.44 |
| `fabric_delay_ms`: median; p99 | 20.0; 37.1 | 23.7; 41.7 |
| Handshake, ms: median; p99 | 219; 864 | 225; 762 |
| Late; refused | 361; 37,830 | 283; 37,509 |

Delay counts for more than cores, so the grid is [now used only by a forwarder that is short of CPU](cost-at-a-tenth.md#what-was-changed).

We did not compare the grid with a rest that adds as much delay, which would also slow every other packet. No site of over 50 has run with the grid in use.

The grid stays off at the load of 1,200 forwarders at a tenth. On a quiet machine, `one-of-1200.toml` then took 0.079 of a core for each forwarder, which would be 95 cores for 1,200. With thin traffic it took 0.039,
or 57 cores with the agents. Neither run had an older build beside it, so they show the distance from the aims, and no gain.

## Only when short of CPU

That rule had not been timed when [the whole load on 300 forwarders](kestrel-whole.md#the-release-on-both-fleets) came out worse than before. So `fifty.toml` ran in slow motion on an otherwise idle machine, three times each and in turn,
on commit 0ead80a0 with the rule or the flush before a rest switched off. No answer was wrong.

| `--scale 1.6` | Only when short | Whenever it has many siblings | That, with no flush before a rest |
|---|--:|--:|--:|
| Forwarders' CPU seconds | 308, 322, 307 | 271, 273, 271 | 257, 260, 267 |
| The busiest node, cores | 0.65, 0.66, 0.64 | 0.57, 0.59, 0.58 | 0.55, 0.55, 0.56 |
| `fabric_delay_ms`: median; p99 | 20; 31 | 24; 37 | 27; 45 |
| Late | 9, 17, 6 | 10, 9, 9 | 5, 12, 12 |

| `--scale 2.6` | Only when short | Whenever it has many siblings |
|---|--:|--:|
| Forwarders' CPU seconds | 452, 429, 421 | 461, 367, 426 |
| The busiest node, cores | 0.84, 0.88, 0.82 | 0.99, 0.77, 0.80 |
| Late | 5, 10, 6 | 238, 10, 153 |
| Seconds that the cores waited for their host | 161, 192, 64 | 573, 240, 259 |

The host took far more from the last column, so that comparison is unfair to it. Still, neither table shows that the rule makes anybody late, and it saves 4 ms. **It stays.**
Whether it cost the whole run its margin is open, since no forwarder here was full for long.

## A relay that fails

A lost `Open` costs its client half a second, and a lost datagram of a game is gone. So the sender keeps each parcel until the relay's receipt, and otherwise sends it again directly. Parcels are numbered on the
flow-table channel, which siblings did not use. Its replay window, its marks and its handover then stop a second copy with no new code.

- A relay that could not deliver at first kept its receipt back. The question came before the parcel that it refused, so two of 662,400 packets were lost in a test. It now returns the parcel.
- The first test compared the slow newcomers of two runs, with the grid and without. The runs drew different tuples, and the count was mostly the dead forwarder's own clients. It now bounds
  every handshake whose ingress and home are other forwarders.
- Parcels made idle paths look used, which would have hidden [a congested node](congested-nodes.md). They are left out of that count.

With the resend taken out that test fails, but only since its links are long: on short ones an opening's own retry is as quick. With relays that drop every parcel, 3 of 100 random runs fail.

A new UDP flow waits only about 20 ms for its home's hint, so beside a failed relay it looks itself up in all sites before the resend. That costs it a round trip.

Parcels on their last hop are not kept. A path from a relay that breaks loses those of seven senders, until it is found broken 200 ms later.
