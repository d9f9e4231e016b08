# What grew faster than the load

Today's runs and the machines are in [docs/scale.md](../docs/reference/scale.md), and the earlier ones [below](#the-earlier-runs). Each figure here is from one run.

## Starting: seatings, as the square of the fleet

On one machine, 1,200 forwarders and 240 agents had reached only 900 after 75 s. While a fabric has no hosts, each arrival was seated at
once, and every node reads every seating of 4,096 seats. A site now waits for a lull of 10 ms for each of its forwarders. The fleet was then
ready in 42 s, but on 24 machines, so the two figures do not isolate the change.

## Datagrams: forwarders times hosts

We had assumed that bytes would limit the large runs. It was datagrams. A connection's host may be in any site, so every forwarder sends to
every host and every host to every gateway. A loop that wakes for each datagram then sends one packet in each. `node.batch_us` bounds the rate
at pairs ÷ batch. It is off by default, since a moved connection pays it about five times: the median `fabric_delay_ms` of the silent table
was 17 ms with a batch of 3 ms, and 35 ms with 6. Too small a batch was worse than either: with 3 ms on 126 machines the network queued, the
median was 59 ms, and 7 million local lookups outwaited their 30 ms and went to all sites.

Preferring hosts in the player's own site would cut the pairs by six, and most of the tunnel's wide-area traffic. We did not try it.

## Resets: our own batching slowed them

With 30 million connections, 104,928 of 5 million resets came late. We blamed the network and raised the batch from 3 to 8 ms: 2,026,298 came
late. The prober's burst was 256 and the ingress rechecks 512 cases a pass, so a loop that slept after every pass capped them at 32,000 and 64,000 a second.
The loop no longer sleeps while a timer is due, and the burst covers the longest batch.

| Forwarders | Batch | | Late resets | `reset_ms` p50, p99, max |
|---|---|---|---|---|
| 96 | 3 ms | before | 104,928 | 1548, 2073, 2453 |
| 96 | 8 ms | before | 2,026,298 | 1819, 2949, 3515 |
| 96 | 6 ms | after | 77 | 1458, 1761, 2032 |
| 108 | 6 ms | after | 0 | 1434, 1720, 1986 |

So 5 million resets within 2 s took 90 surviving forwarders with a core each, about 55,000 apiece, with 14 ms to spare.

## Probes compete with the living

Every probe comes back as a lookup in all sites. We lowered a home's limit from 1,000,000 probes a second to 150,000, so that those do not
queue ahead of moved connections. With 125,000 connections of Kestrel's mix on each forwarder, no pace was right:

| Probes a second | Late survivors | Late resets | `fabric_delay_ms.p999` |
|---|---|---|---|
| 51,000 (the accidental cap) | 3 | 27,992 | 326 |
| 150,000 | 136,873 | 52,044 | 2,916 |

The machines were not quite the same in the two, and the slower pace was the lesser evil. Two things make it worse. Half of the
tuples probed were closed connections whose holds still lingered. And when lookups lag, more homes join in: two probes a tuple in the run that held, six in
the first of these. Forgetting closed connections sooner, or holding back new connections during the storm, would be the next things to try.

## Overload lasts

With 250,000 connections on each forwarder, the loss of a site led to 2.3 million refusals, and 127 connections hung. The counters suggest
why it lasts: rounds that time out become lookups, audits (4.5 million, against 22 in a run that kept up) and address proofs, and the refused clients try again. The sizing table keeps a factor of four away from it;
[overload.md](overload.md) has what was done since.

## What did not grow

Heartbeats between sites were 3 Mbit/s with 24 forwarders and with 1,200. Replication was 245 to 270 bytes for each new connection from a twentieth
to a fifth of Kestrel's mix, short of collapse. Forwarders took 3.6 GB for 6 million connections and 15 GB for 30 million; less 24 MB a process, that is 460 and 410 bytes a connection over all six
sites.

## After the site loss became cheaper

| Load | Before | After |
|---|---|---|
| The whole fleet, twenty changes a second | 6 late; 310 of 1,001 changes unwritten; p999 406 ms | Held; all written; 43 ms |
| 30 million silent, 108 forwarders | 1 unanswered; resets' p99 1,720 ms; 12.1 forwarder cores | Held; 1,540 ms; 8.0 cores |
| Real links | 23 late | 0 and 2 late |
| 3 million busy, 24 forwarders | 449 late, 1,605 blackholed; p999 946 ms | Held; 89 ms |
| 250,000 a forwarder | At 6 million, 1.46 million violations, 127 of them broken | At 3 million, held. At 9 million, 106,902, none broken |

The machines differed between the columns. Halving the forwarders at 3 million *lowered* the delays (p999 from 89 to 71 ms) and the forwarders'
cores (6.0 to 4.3), as the count of pairs predicts.

We then guessed that three times that run would hold on three times the machines, and went to 9 million without trying 6. It did not hold: the median
bystander waited 38 ms where it had waited 11. The same bytes a machine go to three times as many peers, and we had raised the batch only from 2 to 4 ms. We also
took the machines as they came; the hosts of the worst three took half of their CPU time. So nothing is known between 3 and 9 million on today's code.

## The earlier runs

Violations are broken / late / misrouted / blackholed / unanswered, and delays are milliseconds. † marks runs before the fix to the pacing of probes and resets. The larger ones left out the
machines that had lost the most CPU time. Two more [never reached their load](many-machines.md). E and O also refused 461 and 4,392 attempts in calm.

| Run | Step | Connections | New a second | Gbit/s | Forwarders, hosts | Violations | `young_lost` | `fabric_delay_ms` p50, p99, p999 | `reset_ms` p50, p99, max |
|---|---|---|---|---|---|---|---|---|---|
| A | 1 † | 90,735 | 4,507 | 0.12 | 1200, 240 | 0 / 2 / 0 / 0 / 0 | 0 | 11, 129, 281 | 1335, 1417, 1419 |
| B | 1, churn † | 90,915 | 4,506 | 0.12 | 1200, 240 | 0 / 6 / 0 / 0 / 0 | 0 | 10, 84, 406 | 1352, 1417, 1420 |
| C | 2 † | 6,000,000 | 998 | 0.06 | 36, 120 | **none** | 0 | 17, 31, 39 | 1442, 1597, 1631 |
| D | 2 † | 30,000,000 | 5,006 | 0.32 | 96, 96 | 0 / 6 / 0 / 104,928 / 0 | 0 | 59, 139, 247 | 1548, 2073, 2453 |
| E | 2 † | 30,000,000 | 4,999 | 0.32 | 96, 96 | 0 / 35 / 0 / 2,026,298 / 0 | 0 | 35, 58, 96 | 1819, 2949, 3515 |
| F | 2 | 30,000,000 | 4,999 | 0.33 | 96, 96 | 0 / 0 / 0 / 77 / 0 | 0 | 35, 59, 95 | 1458, 1761, 2032 |
| G | 2 | 30,000,000 | 4,999 | 0.33 | 108, 108 | 0 / 0 / 0 / 0 / 1 | 0 | 40, 72, 112 | 1434, 1720, 1986 |
| H | 3 † | 60,520 | 2,997 | 0.08 | 12, 12 | 0 / 23 / 0 / 0 / 0 | 249 | 4, 69, 5014 | 1270, 1516, 1749 |
| I | 4 † | 1,516,303 | 75,034 | 1.97 | 24, 24 | **none** | 0 | 16, 43, 70 | 1393, 1507, 1525 |
| J | 4 † | 3,026,095 | 150,045 | 3.97 | 24, 24 | 0 / 46,949 / 0 / 9,586 / 3,582 | 0 | 25, 313, 496 | 1516, 2089, 3128 |
| K | 4 | 3,024,966 | 150,032 | 3.94 | 24, 24 | 0 / 449 / 0 / 1,605 / 0 | 0 | 35, 639, 946 | 1540, 1942, 2126 |
| L | 4 | 6,072,321 | 300,102 | 7.87 | 96, 96 | 0 / 58 / 0 / 0 / 76 | 0 | 101, 198, 371 | 1442, 1548, 1763 |
| M | 4 † | 6,060,885 | 300,133 | 7.91 | 48, 48 | 0 / 3 / 0 / 27,992 / 0 | 0 | 50, 189, 326 | 1499, 2195, 2792 |
| N | 4 | 6,057,548 | 300,143 | 7.87 | 48, 48 | 0 / 136,873 / 0 / 52,044 / 7,622 | 0 | 54, 1163, 2916 | 1606, 2425, 2800 |
| O | 4, 25 s † | 6,052,711 | 299,967 | 8.22 | 48, 48 | 17 / 431,640 / 0 / 153,710 / 52,816 | 0 | 57, 1507, 3228 | 1597, 2966, 9954 |
| P | 4, 25 s † | 6,060,014 | 300,042 | 7.96 | 24, 48 | 127 / 789,607 / 0 / 514,307 / 155,618 | 0 | 201, 2851, 6324 | 2023, 5702, 15980 |

Cores are averages over the timed part. Memory is each process's peak, summed. Replication is flow-table traffic between sites.

| Run | Machines, cores | Batch, ms | Cores: forwarders, agents, etcd, lab | GB: forwarders, agents, etcd | Replication, Mbit/s |
|---|---|---|---|---|---|
| A | 27, 204 | 1 | 26.7, 10.1, 1.6, 9.3 | 29.4, 5.7, 0.7 | 46 |
| B | 27, 204 | 1 | 31.4, 10.2, 2.2, 9.8 | 29.6, 5.6, 0.6 | 46 |
| C | 35, 236 | 3 | 3.2, 3.7, 0.3, 4.9 | 3.6, 3.4, 0.3 | 49 |
| D | 126, 1008 | 3 | 13.1, 5.4, 0.4, 19.1 | 14.5, 6.0, 0.3 | 267 |
| E | 126, 1008 | 8 | 10.1, 3.7, 0.3, 14.7 | 13.8, 5.9, 0.3 | 238 |
| F | 126, 1008 | 6 | 11.7, 4.5, 0.4, 16.5 | 14.7, 5.9, 0.3 | 260 |
| G | 138, 1088 | 6 | 12.1, 4.8, 0.5, 17.6 | 15.0, 6.3, 0.3 | 271 |
| H | 7, 28 | 1 | 1.1, 0.8, 0.1, 1.1 | 0.3, 0.2, 0.2 | not measured |
| I | 36, 288 | 2 | 5.4, 3.9, 0.2, 11.2 | 2.2, 1.0, 0.2 | 163 |
| J | 35, 236 | 3 | 8.9, 6.6, 0.2, 14.5 | 3.9, 1.5, 0.3 | 300 |
| K | 48, 384 | 2 | 8.3, 6.6, 0.2, 17.5 | 4.0, 1.5, 0.2 | 314 |
| L | 126, 1008 | 6 | 23.7, 18.0, 0.3, 44.5 | 9.0, 4.1, 0.3 | 647 |
| M | 72, 576 | 5 | 15.7, 12.4, 0.2, 28.6 | 7.4, 2.9, 0.2 | 587 |
| N | 72, 576 | 5 | 15.9, 12.6, 0.2, 29.5 | 8.0, 3.0, 0.3 | 621 |
| O | 35, 236 | 5 | 19.9, 12.9, 0.3, 24.9 | 7.7, 2.7, 0.3 | 687 |
| P | 36, 240 | 5 | 15.5, 11.4, 0.2, 21.7 | 6.5, 2.6, 0.3 | 663 |
