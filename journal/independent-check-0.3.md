# The independent check of 0.3.0

Made in two rounds, by reviewers who wrote none of the product; every verdict here is model-labelled. [The first check](independent-check.md) explains the judge.

**Result.** On the final code no byte was wrong, no data reached a second server, and no connection hung. Each client of a dead server was reset within 2 s when faults came one at a time.
But it is not clean. One old connection's bare RSTs reached a second server. Young UDP flows on reused ports were reset in a split, full tables refused with no fault, and deadlines slipped even under one fault.

    tests/independent/run --seed N              # everything
    tests/independent/run --seed N --only TEXT  # the runs with TEXT in their names

A run's name ends in its own seed: `drill-425000` is the first drill of `--seed 425`. The random drills of the second round had `--length-ms 8000`.
The whole set still exits with 1, for the findings below.

## The second round

It aimed at what had changed since b88c03c. It ran up to four at a time on one 32-core machine, which was busy for the first pass and quiet for the second.

- **New plans:** SYNs that a cut or a lag holds up, brief visits across a split, UDP ports reused in one, a deposit's keeper that dies, claims, stuttering nodes, and a site that reboots at once. A third of the final drills were spread over three loopback "machines".
- **New kernel runs** go through BGP, so that the forwarder's kernel tunnels too, with a source port for each flow. Half use XDP, in generic mode.
- **The judge had three gaps.** It passed any reset near a long cut, however young the connection or the cut; now 0.9 s of both must have passed. It passed any reset of a client that a route shift might have moved. And it knew nothing of claims.
  The first and last have forgeries, and the judge noticed every forgery in every drill.
- It now allows a sparse UDP flow the wait for its next datagram, after an outage has taken one.

The first pass had 80 drills with 543,000 attempts, and 10 kernel runs, on 4e27da8, c79cb18 and a5d6f90 (seeds 401 to 412). The table is the second pass, on **3ac0f2e** (seeds 421 to 432).
One change to the gate came after it, 0728500. That had three drills and one run with XDP, which all held, and the six runs of [reused TCP tuples](#two-alarms-that-were-the-labs).

| | Faults one at a time | Overlapping | Kernel clients |
|---|--:|--:|--:|
| Runs, and those on three machines | 56, 18 | 26, 9 (one void) | 10 (6 through BGP, 3 with XDP) |
| Attempts | 442,200 | 140,716 | 9,033 |
| 1. Wrong bytes, or hung | 0 | 0 | 0 |
| 1. Live connections wrongly reset | 42 | 0 | 0 |
| 1. Over 1 s of added delay; those that the drill does not excuse; the worst | 631; 10; 3.29 s | 63; 5; 2.01 s | 0 beyond the outage's allowance |
| 2. Misrouted or stray packets | 0 | 0 | 0 misrouted |
| 3. Reset over 2 s after the server's death; the worst | 0 of 3,615; 1.82 s | 200 of 5,542; 2.98 s | 0 |
| 3. Not reset in time in an even split, by the drill's rule | 144 | 0 | 0 |
| 4. Answered after 2 s; those that the drill does not excuse; the worst | 432; 234; 3.31 s | 23; 20; 3.01 s | 0 |
| 4. Refused in a calm | 8,252 at full tables | 0 | 0 |

Most delays over 1 s are of connections whose own path was cut or whose agent was away. The machine never stood still. In the second pass the lab was at most 11 ms late, so the misses are not the machine's.

### Wrong answers

| Run | What happened |
|---|---|
| `reused_udp_ports_cross_a_split`, seeds 407 to 409, 427 and 428 | In each run 16 to 33 of about 14,400 attempts were reset before they had been open for 0.9 s. The router had them across a split for 250 to 450 ms. It is a known fault, and the drill's checker passes them all. |
| Reused TCP tuples, below; on 0728500 | A connection was reset in an agent's outage, and its server went on resending. Its tuple went to another server, where three connections came and went. Six of the client's answering RSTs reached that server: their number was 476 KB from the last connection's, inside the gate's window. They had no effect. |
| `udp_races_into_full_tables`, seeds 405 and 429 | With no fault, 13,806 and 8,252 attempts were refused, because ended UDP flows filled the tables. The first round found that too. |
| `drill-411003`, first pass | Of three sites, one lost a forwarder and was then cut off, while etcd was down and another was dark for 4 s. The drill calls 950 refusals calm, and they had not stopped 6 s after that site's return. Probably the known loss of a shard's votes; not traced. |
| `drill-411001`, first pass | One TCP client on a dead server's tuple was refused, 0.8 s after that server's site came back. Not traced. |

### Missed deadlines, with faults one at a time

| Kind | Figures |
|---|---|
| A UDP flow slows its pace in a split | 21 to 34 a run of `udp_ports_return_in_a_split`, when the split is long; reset up to 2.9 s into it. We first blamed the reused ports. But in a narrower drill no steady flow was late, and 20 a second that fell to 4 were, with or without reuse, and on b88c03c too. The pause begins their stay anew. |
| A UDP flow that sends less than once a second | A few were reset up to 3.7 s into a split, or outlived it. |
| Other resets in a split, beside route shifts | Up to 3 a run, by up to 0.7 s; one was TCP. Not traced. |
| A new UDP flow on a reused port, in a split | 13 to 105 a run, at 2.0 to 2.2 s. The first pass had up to 262, and one of 2.9 s. |
| Answers at full tables | 112 in one run, up to 3.3 s. |
| A slow UDP flow that opened 43 ms before a split | It got nothing through for 2.6 s, though on its server's side (`players_visit_a_split_spread-404011`). Probably the gate's bar on lone packets. |
| TCP after a handshake of 200 to 340 ms | Four connections, at 1.05 to 1.42 s, when a loss, a cut or an agent's restart followed. |
| Downloads of 100 full packets a second, when every forwarder is killed | Five in one run, up to 3.1 s. The perfect stand-in is late with six, so it is the emulated TCP's recovery. |
| A voice flow that the router had across a split | One, at 1.02 s. |

All the late resets after a death, and most late answers under overlapping faults, came when a site was lost while nodes stuttered.

### Two alarms that were the lab's

**A misrouted packet,** in `drill-406003`. A server still had the socket of a connection that had been reset in its agent's outage. A client was connecting on that tuple, to another server, and answered the old one's resend with a RST.
The RST bore the old connection's number and reached the old connection's server, but the lab had tagged it as the new one's.

Reuse and a cut alone did not repeat it. It took three sites, 2,000 new connections a second that live 0.9 s, `port_reuse = 0.95` within 1.2 s, two agents away for 2.5 s, and cuts of 900 ms from then on.
That gave 15 cases in two runs, and in each the SYNs reached one server only. The lab now gives such a RST to the session whose exact number it has.
Four of eight later runs still counted misrouted packets. We traced four runs, with three such connections. Two were the network's duplicate of that RST, after the session had closed. The third is the real one above.

**A hung UDP flow,** in `reused_udp_ports_cross_a_split-408015`. Jitter put the client's port-unreachable for the tuple's last flow behind the new greeting. The emulated server dropped the session, and said no more.
With no fault and reuse within 30 ms, the fabric and the perfect stand-in each hung 43 flows.

### Not checked

Real machines and real cards, XDP in a driver, a broken path of a single source port, key rotation, the upgrade from 0.2.0, memory, and anything that takes over a minute. Starvation was only stalls, and two drills on one core.
Strays are known only from the product's own counter. A history has only a connection's first and last site, so the judge allows some resets that the drill's checker would not.

## The first round

It checked 8161285, with one rule of the lab's checker [narrowed](test-changes.md#a-second-reading), on parts of seeds 311 to 319 and a quiet machine. It added lanes, broken paths, relays, floods and a NAT to the plans.

### The counts

| | Faults one at a time | Overlapping | Kernel clients |
|---|--:|--:|--:|
| Runs, and those with no finding | 39, 34 | 20, 12 | 6, 6 (4 behind the NAT) |
| Runs with lanes | 11 | 5 | 2 |
| Attempts | 270,101 | 100,627 | 5,015 |
| 1. Live connections wrongly reset, hung, or with a wrong byte | 0 | 0 | 0 |
| 1. Over 1 s of added delay, with no excuses; the worst | 7; 1.22 s | 1,378; 3.43 s | 0 beyond the outage's allowance |
| 2. Misrouted or stray packets | 0 | 0 | 0 misrouted |
| 3. Reset over 2 s after the server's death; the worst | 0 of 7,150; 1.83 s | 7 of 2,193; 9.83 s | 0 |
| 3. Reset over 2 s into an even split | 5 | not judged | 0 |
| 4. Answered after 2 s; the worst | 0 | 352; 4.70 s | 0 |
| 4. Refused in a calm, by the drill's count | 13,854 at full tables | 522 | 0 |

### Its wrong answers

| Run | What happened |
|---|---|
| UDP tuples reused at once, while the router flips them across an even split; two seeds, 35,600 attempts, not in the counts above | Three flows were reset 140 to 170 ms after they opened, with client and server on the same side. Probably the ICMP error was for the tuple's last flow; we did not trace it. The drill's narrowed rule faults three more, reset at their first packet across. 47 refusals took up to 2.015 s. |
| `startup_forwarders_lack_a_new_host-314001` | Every forwarder and etcd's leader were killed, with two of three sites' membership lagging. Refusals went on for 4 s, and the drill calls 515 of them calm. This judge faults 1,640, since it never excuses a refusal for etcd or a lag. |
| `startup_forwarders_beside_a_short_outage-314002` | Every forwarder was killed beside an outage of etcd: 7 refused in a calm, by the drill's count. |
| `udp_races_into_full_tables-313004` | With no fault, 13,854 attempts were refused, TCP too, while at most 2,301 connections were open. Ended UDP flows keep their entries for 300 s, and they filled tables of 4,096. That is the design, but the drill now fails a refusal unless *open* connections fill the table, so this corner fails. We changed neither. |

### Missed deadlines, with faults one at a time

| Run | Miss |
|---|---|
| `mixed_faults_with_lanes-311002` | Two connections, up to 1.22 s. They opened through a site whose table messages lagged 400 ms, just after a forwarder's orderly restart, and then moved. Their handshakes took 490 ms, so their first timeout was over a second. |
| `slowest_router_for_quick_resends-316001` | Two UDP flows, up to 1.07 s, with a router's gap of up to 900 ms. The drill excuses them. |
| `udp_races_in_a_fault-313005` | Two connections, up to 1.01 s, in a split of 900 ms with shifting routes. The drill excuses one. |
| `even_split-316005` | Under that one fault, five active UDP flows were reset late, some 2.8 s into the split. One TCP connection was delayed by 1.02 s. Not traced. |

With overlapping faults, nearly all the misses came where every forwarder was killed while etcd was out or membership lagged.
The exception is `drill-315006`: **seven silent clients of a dead site were reset late, the last after 9.8 s.** It was not traced.

### An earlier pass, and a wrong guess

On 71c6283 and 4ef8180, 34 drills with 185,000 attempts ran on a machine with a load of 70. No live connection was wrongly reset. 488 were refused in a calm, in the 0.6 s after etcd regained its majority
with every forwarder new (`startup_forwarders_beside_a_short_outage-304002`). With faults one at a time five deadlines slipped, by 0.1 s at most. Two of them came when a site's only forwarder crashed 3 s after another site's loss (`relay_fails_after_a_loss-301011`).

Two kernel runs behind the NAT then showed delays, refusals, resets and hangs in a SYN flood of 36,000 a second. It looked like a fault of the product. But the lab's busiest thread was running for 41% of the time and
waiting for a core for the rest. On the quiet machine it took 98% of a core, and the same flood on the smaller fabric delayed nobody by over 55 ms. Fabrics of the size that had the resets and hangs were run again only with today's flood, of 3,000 a second at one site.
