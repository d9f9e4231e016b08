# The independent check of 0.3.0

Made by a reviewer who wrote none of the product; every verdict here is model-labelled. [The first check](independent-check.md) explains the judge.
The commit checked is 8161285, with one rule of the lab's checker [narrowed](test-changes.md#a-second-reading).

**Result.** No packet was misrouted or stray, no byte was wrong, and no connection hung for good. But it is not clean: three live UDP flows were reset in a scenario aimed at a known fault,
new connections were refused after faults had ended, and deadlines slipped even under one fault.

    tests/independent/run --seed N     # now also 18 drills of paths, relays and floods, and 2 kernel runs behind a NAT

A run's name ends in its own seed: `drill-315000` is the first drill of `--seed 315`, here with `--length-ms 10000`. We ran parts of seeds 311 to 319, two at a time, on one quiet 32-core machine.
A second script, which excuses nothing, read every drill's history too.

## What is new in the tool

- Fabrics of 55 nodes or more, which use lanes and relays. Broken paths, a relay's crash or pause, and faults in a flood of 6,000 packets a second at each site.
- `nearest`, address affinity and the goodbye are drawn at random, and judged only by the four promises.
- Kernel clients behind the lab's NAT meet a site's loss, a broken path, a third fault and a flood.
- The servers' capture reads netfilter, because the TUN device no longer sees open connections.

## The counts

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

## Wrong answers

| Run | What happened |
|---|---|
| UDP tuples reused at once, while the router flips them across an even split; two seeds, 35,600 attempts, not in the counts above | Three flows were reset 140 to 170 ms after they opened, with client and server on the same side. Probably the ICMP error was for the tuple's last flow; we did not trace it. The drill's narrowed rule faults three more, reset at their first packet across. 47 refusals took up to 2.015 s. |
| `startup_forwarders_lack_a_new_host-314001` | Every forwarder and etcd's leader were killed, with two of three sites' membership lagging. Refusals went on for 4 s, and the drill calls 515 of them calm. This judge faults 1,640, since it never excuses a refusal for etcd or a lag. |
| `startup_forwarders_beside_a_short_outage-314002` | Every forwarder was killed beside an outage of etcd: 7 refused in a calm, by the drill's count. |
| `udp_races_into_full_tables-313004` | With no fault, 13,854 attempts were refused, TCP too, while at most 2,301 connections were open. Ended UDP flows keep their entries for 300 s, and they filled tables of 4,096. That is the design, but the drill now fails a refusal unless *open* connections fill the table, so this corner fails. We changed neither. |

## Missed deadlines, with faults one at a time

| Run | Miss |
|---|---|
| `mixed_faults_with_lanes-311002` | Two connections, up to 1.22 s. They opened through a site whose table messages lagged 400 ms, just after a forwarder's orderly restart, and then moved. Their handshakes took 490 ms, so their first timeout was over a second. |
| `slowest_router_for_quick_resends-316001` | Two UDP flows, up to 1.07 s, with a router's gap of up to 900 ms. The drill excuses them. |
| `udp_races_in_a_fault-313005` | Two connections, up to 1.01 s, in a split of 900 ms with shifting routes. The drill excuses one. |
| `even_split-316005` | Under that one fault, five active UDP flows were reset late, some 2.8 s into the split. One TCP connection was delayed by 1.02 s. Not traced. |

With overlapping faults, nearly all the misses came where every forwarder was killed while etcd was out or membership lagged.
The exception is `drill-315006`: **seven silent clients of a dead site were reset late, the last after 9.8 s.** It was not traced.

## An earlier pass, and a wrong guess

On 71c6283 and 4ef8180, 34 drills with 185,000 attempts ran on a machine with a load of 70. No live connection was wrongly reset. 488 were refused in a calm, in the 0.6 s after etcd regained its majority
with every forwarder new (`startup_forwarders_beside_a_short_outage-304002`). With faults one at a time five deadlines slipped, by 0.1 s at most. Two of them came when a site's only forwarder crashed 3 s after another site's loss (`relay_fails_after_a_loss-301011`).

Two kernel runs behind the NAT then showed delays, refusals, resets and hangs in a SYN flood of 36,000 a second. It looked like a fault of the product. But the lab's busiest thread was running for 41% of the time and
waiting for a core for the rest. On the quiet machine it took 98% of a core, and the same flood on the smaller fabric delayed nobody by over 55 ms. Fabrics of the size that had the resets and hangs were run again only with today's flood, of 3,000 a second at one site.

## Not checked

Several machines, BGP, AF_XDP, claims, key rotation, the upgrade from 0.2.0, overload, memory, and anything that takes over a minute. Strays are known only from the product's own counter.
A history has only a connection's first and last site, so both scripts allow some resets that the drill's checker would not.
