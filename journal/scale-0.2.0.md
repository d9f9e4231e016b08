# Scale, as measured on 0.2.0 and before

Kestrel's full load is 30 million connections, 1.5 million new a second and about 40 Gbit/s, on 1,200 forwarders and
12,000 game servers. **It has not been run whole.** Its fleet, its table and three tenths of its traffic have each been run
through the loss of a site, with every connection judged. No run handed a packet to a wrong game server or host. Except for [the soak](#soak), these runs are of version 0.1.0 and builds before it.

| | Size | Result |
|---|---|---|
| The whole fleet | 1,200 forwarders, 12,000 game servers, thin traffic, twenty changes a second | No violation. |
| The whole table | 30 million connections, nearly all silent | No violation: 4.2 million moved and survived, and 5 million were reset within 2 s. |
| The largest run of Kestrel's mix that held | 3 million connections, 150,000 new a second, 4 Gbit/s, on 12 forwarders | No violation. |
| The largest run of Kestrel's mix | 9 million, 450,000 new a second, 11.8 Gbit/s, on 36 forwarders | **106,902 missed deadlines** among 37 million attempts. |
| Real cuts and power loss | 60,000 connections, a machine for each site | One run held. In the other, 2 connections were 1 ms late. |

The aim of a `fabric_delay_ms.p999` under 20 was met in none of these runs. It is met [on one machine](../docs/reference/performance.md), at 1.5 million connections.

## The machines

Virtual machines with 4 or 8 cores (AMD EPYC where we looked), joined by tunnels in user space with a round trip of about
2 ms. Their hosts took up to half of a machine's CPU time, and that and the tunnels cost several times the product's own, so
the figures vary from machine to machine. To spare that network, nodes and load tools woke only every few milliseconds (*batch* below). A moved
connection's first packet waits for that at about five hops, and `fabric_delay_ms` includes it.
[drill.md](../docs/reference/drill.md#on-several-machines) says how to run these yourself. The scenarios are in `scenarios/large/`.

## The runs

Each row is one run, and none on these commits is left out but the idle and catch-up runs described below. [The journal](scale.md) has those of earlier versions.
Violations are broken / late / misrouted / blackholed / unanswered. Delays are milliseconds.

| Run | Connections | New a second | Gbit/s | Forwarders, hosts | Violations | `young_lost` | `fabric_delay_ms` p50, p99, p999 | `reset_ms` p50, p99, max |
|---|---|---|---|---|---|---|---|---|
| 1a | 90,943 | 4,497 | 0.12 | 1200, 240 | **none** | 0 | 8, 29, 46 | 1327, 1401, 1406 |
| 1b | 90,775 | 4,497 | 0.12 | 1200, 240 | **none** | 0 | 7, 27, 43 | 1319, 1391, 1391 |
| 2 | 30,000,000 | 4,999 | 0.32 | 108, 108 | **none** | 0 | 30, 64, 102 | 1425, 1540, 1928 |
| 3a | 61,031 | 2,997 | 0.08 | 12, 12 | **none** | 266 | 4, 15, 5079 | 1262, 1524, 1795 |
| 3b | 61,008 | 2,997 | 0.08 | 12, 12 | 0 / 2 / 0 / 0 / 0 | 269 | 3, 9, 5014 | 1262, 1516, 1923 |
| 4a | 3,033,612 | 150,019 | 3.96 | 24, 24 | **none** | 0 | 19, 46, 89 | 1384, 1483, 1501 |
| 4b | 3,030,356 | 150,022 | 3.95 | 12, 24 | **none** | 0 | 13, 35, 71 | 1417, 1614, 1718 |
| 4c | 9,085,576 | 450,174 | 11.76 | 36, 72 | 0 / 62,653 / 0 / 37,587 / 6,662 | 0 | 112, 897, 2966 | 1556, 2294, 10043 |

Cores are averages over the timed part. Memory is each process's peak, summed. Replication is flow-table traffic between sites.

| Run | Commit | Machines, cores | Batch, ms | Cores: forwarders, agents, etcd, lab | GB: forwarders, agents, etcd | Replication, Mbit/s |
|---|---|---|---|---|---|---|
| 1a | 8757464 | 26, 200 | 1 | 21.9, 8.1, 1.3, 8.4 | 28.3, 5.5, 0.6 | 45 |
| 1b | 8757464 | 26, 200 | 1 | 24.6, 7.6, 2.1, 8.3 | 31.2, 5.9, 0.6 | 45 |
| 2 | d97be6a | 138, 1104 | 6 | 8.0, 3.4, 0.4, 17.8 | 14.4, 6.3, 0.3 | 313 |
| 3a | 8757464 | 7, 28 | 1 | 1.2, 0.8, 0.1, 1.3 | 0.3, 0.2, 0.2 | not measured |
| 3b | d97be6a | 7, 28 | 1 | 0.9, 0.6, 0.1, 0.9 | 0.3, 0.2, 0.3 | not measured |
| 4a | bf81497 | 45, 360 | 2 | 6.0, 5.2, 0.1, 15.8 | 3.9, 1.5, 0.3 | 302 |
| 4b | bf81497 | 45, 360 | 2 | 4.3, 4.6, 0.1, 13.2 | 3.5, 1.5, 0.2 | 291 |
| 4c | d97be6a | 135, 1080 | 4 | 15.1, 17.6, 0.2, 46.9 | 11.5, 4.6, 0.3 | 916 |

### 1. The whole fleet

`kestrel` (1a) and `kestrel-churn` (1b) at `--scale 0.003`, and `kestrel-idle` with no batch, spread over 26 machines and not one.

| | Measured | Aim |
|---|---|---|
| An idle forwarder's CPU, on average | 0.83% of a core; 14% for the busiest | 1% |
| An idle forwarder's memory, on average | 25 MB | 40 MB |
| Until the fleet is ready | 39 to 40 s | 60 s |
| From an operator's command until all 1,200 forwarders have the change | 0.33 to 0.56 s | 1 s |
| Twenty changes a second | All 1,001 were written. `bystander_delay_ms.p999` was 100, against 90 with one every 3 s. | No stall |
| Heartbeats between sites | 3.1 Mbit/s, against 2.9 with 24 forwarders | Not forwarders times backends |

The change was `flowfabric backend weight`, once from each site of the idle fleet, timed by reading every node's `revision` about every 50 ms.
Each of 1a and 1b lost 200 forwarders and 2,000 game servers at once.

### 2. The whole table

`kestrel-table`, also spread. 90 surviving forwarders with a core each sent the 5 million resets, 99% of them within 1.54 s. Less 24 MB a process, the forwarders
took 395 bytes a connection over all six sites.

In `catch-up`, on eight machines, one of a site's two forwarders is killed and starts again. All three runs held. Catching up takes 0.5 s, and 1 s for each million votes.

| Connections | Its votes | `catch_up_ms.max` | MB: 12 forwarders, 12 agents |
|---|---|---|---|
| 250,000 | 125,000 | 639 | 362, 288 |
| 1,000,000 | 500,000 | 998 | 684, 375 |
| 4,000,000 | 2,000,000 | 2,556 | 1,820, 763 |

### 3. Real links

`real-links` at `--scale 0.002`: a machine for each site, with Kestrel's round trips imposed from outside. One site was cut off for 5 s,
and then another lost power. The MTU was 1,500 in 3a; 3b sent datagrams of that size on a network that allows more.

The cut resets the connections to that site's game servers, by design. Every one in `young_lost` was such a connection, and the cut also sets the `fabric_delay_ms` tail.
The router took 200 to 300 ms. The two late connections entered at the site that was cut off, and waited 1,001 ms. Another 103 (3a) and 93 (3b)
missed a deadline and were [excused](../docs/internals/judging.md#excuses) for packets sent into the cut. The dark machine's costs are missing.

### 4. Kestrel's traffic

`kestrel` at `--scale` 0.1 and 0.3, with the forwarders and hosts shown. Runs 4b and 4c give a forwarder 250,000 connections, as the whole
load on 6 × 20 forwarders would. In 4b the busiest forwarder averaged 44% of its core.

In 4c it averaged 56%, but the network between the machines was already queueing: some connections were late before any site was lost, the
machines' clocks could be compared only to within 23 ms, and 4,069 attempts were refused in calm. After the loss the forwarders refused 421,820 attempts as busy. They had recovered
about 7 s later. The run cannot tell how much of this a better network would remove.

### 5. The scenario as written

It was not run, nor was `kestrel-tenth` at full size: this network could not have carried them.

## Sizing

For six sites and Kestrel's mix: for each connection, 1.3 packets a second from the player and a new connection every 20 s.
A forwarder uses one core. What decides is the second after a site's loss, when it takes a fifth more traffic and looks up its share of that site's connections.

With packets bundled, give each **125,000 connections**, that is 6,250 new connections and 165,000 packets a second. Twice that held in a small fabric and not
in a larger one. With one packet a datagram, give each [50,000](../docs/reference/performance.md).

| Connections | New a second | Forwarders a site | Forwarders' cores in use | Forwarders' memory | Replication | |
|---|---|---|---|---|---|---|
| 3 million | 150,000 | 4 | 6 | 3.9 GB | 300 Mbit/s | measured; held |
| 9 million | 450,000 | 12 | 18 or more | 12 GB | 0.9 Gbit/s | extrapolated |
| 15 million | 750,000 | 20 | 30 or more | 20 GB | 1.5 Gbit/s | extrapolated |
| 30 million | 1.5 million | 40 | 60 or more | 39 GB | 3 Gbit/s | extrapolated |

Kestrel's 200 a site would carry 25,000 each. The more forwarders and hosts, the fewer packets share a datagram, and the more each
costs: the whole fleet with thin traffic spent 185 µs of its forwarders' time a packet, against 1.1 µs in 4b. `node.batch_us` trades
delay for that cost. Where connections are nearly all silent, the resets set the limit: 280,000 connections a forwarder met the 2 s with 72 ms to spare.

## Soak

`scenarios/long/soak.toml` on commit e731f6b and one 8-core machine, seed 870004: 30 minutes, 1.6 million connections and 1,321 events, 40 of them site losses, and then 210 s with no load.
The first four columns are means over the six forwarders and six agents that lived throughout, from `/status` and `RssAnon` in `/proc`. The first row is at 15 s.

| Minute | Forwarder, MiB | Its table, KiB | Its votes | Agent, MiB | Holds, all agents |
|---|---|---|---|---|---|
| 0 | 6.8 | 628 | 6,570 | 3.8 | 15,795 |
| 5 | 16.1 | 1,620 | 22,445 | 5.1 | 28,146 |
| 10 | 15.8 | 1,807 | 23,819 | 5.5 | 25,341 |
| 15 | 16.4 | 1,583 | 21,048 | 5.6 | 28,908 |
| 20 | 16.1 | 1,647 | 22,049 | 5.7 | 28,775 |
| 25 | 18.4 | 1,433 | 17,723 | 5.7 | 25,743 |
| 30 | 17.9 | 1,088 | 13,984 | 5.7 | 22,775 |
| The end | 9.5 | 6 | 0 | 5.7 | 0 |

The tables stay flat, and empty. Under load a forwarder has 6 MiB of huge pages, which it gives back. It ends 3 MiB above its start, and an agent 2.
Seeds 870001 to 870003, on four cores each, ended within 0.3 MiB of these figures.

In the four runs no packet was misrouted or stray, nobody was wrongly reset or refused in a calm, and no vote or hold was left. **But only one held.** In the others, of 4.9 million connections,
7 were answered after up to 2.21 s, and 2 were delayed by 1.08 and 2.41 s. None was traced. `young_lost` was about 1,600, in a drill that cuts sites off for 4 s.
[The journal](soak-traced.md) has earlier runs.

`scenarios/long/random-faults.toml` held with all four seeds, 870020 to 870023.
