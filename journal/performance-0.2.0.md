# Performance as measured on 0.2.0

`bench/run NAME` builds what it needs, checks every answer, and prints a JSON object last; `bench/run NAME --help` lists
the options. `wire` and `admit` need root, and keep to network namespaces of their own. In `engine` and `wire`, packets are 128 bytes, and a fifth of
the flows send four fifths of them. Seeds are fresh, and every fabric datagram is authenticated.

`baseline` is commit 1ab2fb97, from before any tuning. It runs [under today's benchmarks](comparing.md), in turn with "Now".
A range covers every run, and a ratio is taken run by run. The profiles are from builds shortly before commit 21e562a.

| Benchmarks | "Now" is commit | Machine | Runs of each |
|---|---|---|---|
| `admit`, `capacity`, the drills, and `engine` on 32 cores | f34f795, without the unrelated 7f07eae | 32 cores, with nothing else running | 3 |
| `wire`, Katran, `bulk`, and `engine` on 8 cores | 21e562a | Three of 8 cores, each running one thing at a time | 6 |
| Several cores | 21e562a | 24 cores of 32, with other work on the rest | 3 |

The machines are AMD EPYC virtual machines on shared hosts. Rates drift by 20% and more, so compare only within a table. No real network card was measured.
A node puts its tables on [huge pages](huge-pages.md) by itself. Commit 21e562a had them from glibc, and so did `baseline` beside it; on 32 cores `baseline` had none.

| Aim | Result |
|---|---|
| [`engine`](#engine): 45 ns at 1 million flows, and 65 at 30 million | Missed on 32 cores. On 8, met in 3 and 4 runs of 6. |
| 48 bytes for a flow in a home | Met |
| [`wire`](#wire), bundled: 5x conntrack | Met with 64 hosts, missed with 2,000 |
| One packet a datagram: 2x nginx | Met with 64 hosts; with 2,000, in 1 run of 6 |
| One packet a datagram: 0.9x a bare relay | Met in 3 runs of 6 |
| AF_XDP: 0.9x a bare AF_XDP relay | Met with 64 hosts, though they send differently; missed with 2,000 |
| [`--threads`](#several-cores): 6.5x on 8 cores | Missed |
| [`admit`](#admit): 3x conntrackd, and 300 wide-area bytes for a connection | Met |
| [`capacity`](#capacity): 1,000,000 connections a core bundled, and 150,000 with one packet a datagram | Missed, by four and three times |
| [The slowest packets](#the-slowest-packets): p999 of 5 ms for moved connections | Met in 2 runs of 3 |
| The same for bystanders | Missed |
| Resets within 1,500 ms | Met |

[The wait at connect](wait-at-connect.md) has a comparison of its own.

## engine

    bench/run engine --packets 10000000

The real `Forwarder` takes packets of established flows, 256 a call, and wraps them for 64 hosts. The time includes the copy of each
datagram to a queue, and the sweeps and audits of 10 million packets a second. Every datagram is opened again and checked.

| | Cores | `baseline` | Now | [Katran](#katran) |
|---|---|---|---|---|
| ns a packet, 1 million flows | 32 | 376 to 416 | 69, 76, 133 | |
| | 8 | 201 to 264 | 39 to 62, median 43 | 713 to 957, of which 54 to 77 are the harness |
| ns a packet, 30 million flows | 32 | 509 to 579 | 82 to 97 | |
| | 8 | 323 to 417 | 50 to 94, median 63 | |
| The MAC, on top: ns a packet, at 7.8 a datagram | 32 | 58 to 64 | 33 to 35 | has none |
| | 8 | 42 to 57 | 24 to 33 | |
| Resident bytes for an IPv4 flow in a home, mean from 7.5 to 30 million | 32 | 54.2 | 46.1 | 120 |
| Bytes for a route that an ingress caches while it is in use | 32 | 34 | 41 | |

**The misses** follow the core's own speed, which varies with its host. On the machine of 32 cores `baseline` is slower too, and so is the MAC, which touches no table.
In the run of 133 ns the MAC took 48 at that size. The two commits of "Now" were not run on one machine.

    perf record build/flowfabric-bench engine --millions 30 --packets 100000000
    perf report --time 75%-95%

| Share of a packet's time, without the MAC | 1 million | 30 million |
|---|---|---|
| Hash and prefetch | 17% | 42% |
| Find the route and the host | 24% | 15% |
| Parse | 22% | 16% |
| Write the message | 20% | 14% |
| Copies, sweeps, audits and the rest | 17% | 13% |

What 30 million flows add is the wait at the prefetches. A bare prefetched read of such a table costs 16 to 24 ns (`experiments/memory_floor.cc`),
which is about the gap between the two sizes. [The journal](engine.md) has what was tried.

## wire

    bench/run wire            # --only NAME... for some of them

Each contestant has a namespace behind one veth pair, and one core. RPS puts the kernel's work on that core too, from receipt to the
sink's socket, so these rates are lower than on loopback. A figure is the highest rate, to within 3%, at which under 0.1% is lost in
a second; it is counted at the sink, up to the last arrival. The forwarder is a real process with etcd and two other sites. Its hosts are stand-ins
that beat and check every packet. There are a million flows, unless a row says otherwise.

| Thousands of players' packets a second | Hosts | `baseline` | Now |
|---|---|---|---|
| Bundled (`pps_bundled`), 8.5 to 9.8 packets a datagram | 64 | 1,287 to 1,700 | 2,192 to 2,940 |
| Bundled, 6.4 to 7.0 a datagram; `baseline` 1.0 to 1.1 | 2,000 | 144 to 198 | 857 to 1,223 |
| One packet a datagram (`pps_single`) | 64 | 133 to 221 | 300 to 352 |
| The same | 2,000 | 98 to 133 | 157 to 208 |
| AF_XDP in, one packet a datagram out (`pps_xdp`) | 64 | 305 to 406 | 413 to 625 |
| The same | 2,000 | 130 to 159 | 157 to 204 |
| AF_XDP in, bundled out | 64 | 377 to 579 | 461 to 744 |
| The agent, toward its servers, bundled; 250,000 flows | | 1,163 to 1,462 | 2,191 to 2,939 |
| The same, one packet a datagram | | 396 to 486 | 625 to 765 |

| The peers, in turn with those | Hosts | Thousands a second |
|---|---|---|
| Bare UDP relay | 64 | 292 to 496 |
| Bare UDP relay | 2,000 | 197 to 220 |
| Bare AF_XDP relay | | 224 to 358 |
| [Katran](#katran) | 64 | 264 to 349 |
| Katran | 2,000 | 245 to 396 |
| conntrack with nftables DNAT, 250,000 flows | 64 | 243 to 307 |
| nginx `stream`, 16,000 flows | 64 | 80 to 110 |

| Times a peer | Hosts | `baseline` | Now | Aim |
|---|---|---|---|---|
| Bundled, against conntrack | 64 | 4.5 to 6.5 | 7.1 to 11.8 | 5 |
| | 2,000 | 0.5 to 0.8 | 3.2 to 4.9 | |
| One packet a datagram, against nginx | 64 | 1.3 to 2.6 | 2.7 to 4.3 | 2 |
| | 2,000 | 0.9 to 1.6 | 1.5 to 2.1 | |
| The same, against the bare UDP relay | 64 | 0.37 to 0.60 | 0.65 to 1.03 | 0.9 |
| | 2,000 | 0.46 to 0.66 | 0.78 to 0.95 | |
| AF_XDP, against the bare AF_XDP relay | 64 | 0.85 to 1.59 | 1.20 to 2.33 | 0.9 |
| | 2,000 | 0.40 to 0.61 | 0.52 to 0.87 | |

- **A bundled figure is not packets on a wire.** Datagrams are at most 1,452 bytes, and bundles also arrive in runs, as a card with receive offload would deliver them.
- **Bundles to 2,000 hosts fill only under a backlog.** At the rate above a pass of the packet loop takes 20 to 30 ms, and a packet can wait that long. At low load nothing waits.
- The forwarder and the bare UDP relay hand the kernel a run of datagrams for one host as one message. That helps much with 64 hosts and little with 2,000.
  The AF_XDP relay and Katran send frame by frame, which is why the forwarder can pass them. All XDP here is generic, and AF_XDP copies.
- The agent's rates are 340 to 460 ns of its core for a packet when bundled, and 1.3 to 1.6 µs when not. The kernel has about 60% of the former.

**The misses.**

    perf record -F 2000 -g -C 23 -- taskset -c 16-23 bench/run wire --only NAME

| Share of the core's busy time, near the limit | One packet, 64 hosts | Its relay | One packet, 2,000 hosts | Its relay | Bundled, 2,000 hosts |
|---|---|---|---|---|---|
| Interrupts and the kernel's receive path | 66% | 69% | 44% | 46% | 26% |
| `recvmmsg` | 14% | 11% | 7% | 14% | 3% |
| `sendmmsg`, as far as the sink's socket | 16% | 20% | 36% | 37% | 42% |
| Outside the kernel | 4% | 1% | 13% | 3% | 29% |

With one packet a datagram the kernel is the limit: with 2,000 hosts even the bare relay is only about twice nginx. With 64, our code explains only part of the gap to the relay, which
also gathers longer runs; that share was not measured. Five times conntrack with 2,000 hosts needs full bundles, and so a longer wait. AF_XDP only receives, so
with 2,000 hosts it pays the same `sendmmsg`, which the AF_XDP relay skips. See [the journal](wire-speed.md).

### Katran

Katran's BPF program (commit 19f08fec) was built outside this repository with clang 19, with its limit on new flows lifted and a table of 2^20 entries. A million flows were opened, and then its
hash ring was changed, so only its table could give the right backend. Every packet's bytes and backend were checked.

| | Method | What makes it uneven |
|---|---|---|
| Beside `engine` | `BPF_PROG_TEST_RUN` with IP-in-IP, one packet a call, timed by the kernel | A system call between packets cools its caches: with only 100 flows it still takes 224 to 289 ns. It cannot overlap look-ups as a batch can. But it needs nothing more to send the packet, while flowfabric's sockets cost far more than its engine. |
| On veth | The rig, senders and sinks of `wire`. Generic XDP on the one core, wrapping in GUE, which the sinks can receive | Katran is made for a card's native XDP, and here pays for a socket buffer and for delivering each frame to the sink. It has no MAC, heartbeats or replication to pay for. |

On veth, `pps_xdp` is 1.4 to 2.0 times Katran with 64 hosts, and **0.5 to 0.7 times with 2,000**. Katran is about as fast as the bare AF_XDP relay.

## Several cores

    bench/run wire --threads 8 --only pps_threads bare_threads_pps    # and --threads 1

This is `pps_single` with 64 hosts, but each flow has a source port of its own, so the kernel spreads the flows over the threads' sockets. Each core has a veth pair
and three senders, as it would have a card's queue. Each thread holds its share of the table, and asks the others for the rest. The bare relay runs once for each core.

| Thousands of packets a second | 1 core | 8 cores | Gain, run by run |
|---|---|---|---|
| `flowfabric forwarder --threads` | 285 to 315 | 1,597 to 1,680 | 5.3x, 5.6x, 5.3x |
| Bare UDP relays | 332 to 436 | 2,227 to 2,397 | 6.5x, 5.2x, 6.7x |

**The miss.** In `perf record -g` of the eight cores, 44% is interrupts and the receive path, 21% `recvmmsg`, 25% sending and 10% our own code.
Relays that share nothing and do no work barely reach the aim on this rig.

## Bulk TCP through the kernel

    sudo bench/bulk --seconds 4 [--connections 64]    # after any bench/run, which builds the program

IPv4 connections of the kernel's TCP (CUBIC) send each way through one agent in [the lab](../docs/start/lab.md), with a round trip of about 1 ms and an MTU of 1,500. Every byte is compared.
A UDP flow beside them is the bystander. Then 500 UDP flows exchange 128-byte packets in bursts. Packets are counted in both directions, ACKs included.

| | `baseline` | Now | With `forward_replies` |
|---|---|---|---|
| 4 streams to the server, Mbit/s | 2,087 to 2,655 | 3,787 to 4,379 | 2,957 to 4,274 |
| The agent's CPU for a packet, µs | 3.5 to 4.4 | 1.2 to 1.4 | 1.2 to 1.5 |
| 4 streams to the players, Mbit/s | 1,145 to 1,541 | 1,302 to 1,595 | 6,560 to 9,223 |
| The agent's CPU for a packet, µs | 6.4 to 9.1 | 6.1 to 7.6 | 1.2 |
| The bystander's worst round trip, ms | 43 to 106 | 8 to 18 | 6 to 28 |
| 64 streams to the server, Mbit/s | 1,228 to 1,729 | 1,370 to 1,728 | 1,340 to 1,663 |
| 64 streams to the players, Mbit/s | 743 to 899 | 750 to 828 | 2,041 to 2,363 |
| The bystander's worst round trip, ms | 104 to 199 | 44 to 86 | 50 to 184 |
| Small packets: the agent's CPU for each, µs | 5.0 to 7.0 | 5.5 to 7.4 | 5.3 to 6.9 |

Only segments that follow each other are joined, so many mixed streams gain little. Small packets gain nothing, and cost about a tenth more than at `baseline`.

| The agent's time, in `perf record -g bench/bulk` | Raw socket | The lab's network, inside that call | TUN device | Its own code |
|---|---|---|---|---|
| To the players, by default | 35% | 40% | 12% | 9% |
| Small packets | 19% | 31% | 29% | 12% |

Both are limited by one trip through the kernel's stack for each packet. To the server, the limit is the lab's one thread, and the agent uses half of its core.
See [the journal](kernel-offloads.md).

## admit

    bench/run admit           # 18 cores or more, for a fair figure

Six forwarders, each pinned to a core and alone in its site, and six agents take TCP connections for a minute. Each connection is closed 20 ms after it is
accepted. The links have no delay. Each site's players keep 1,024 SYNs unanswered. Afterwards each home must show that it recorded every connection.
`baseline` failed that check in one run of three, with 0.06% missing from a home, so its column is two runs.

| | `baseline` | Now |
|---|---|---|
| Connections a second, recorded by all six homes | 225,000 to 253,000 | 418,000 to 439,000 |
| Times conntrackd | 1.8 to 2.6 | 3.5 to 4.2 |
| In the worst second | 137,000 to 157,000 | 290,000 to 345,000 |
| Not closed in order | 0 | 0 |
| A home's CPU for a connection, µs | 4.2 to 4.6 | 2.4 to 2.6 |
| Wide-area IP bytes of flow-table messages, from SYN to release | 356 to 358 | 278 to 286 |
| With its four tunnelled packets and the heartbeats | 532 to 538 | 446 to 451 |

conntrackd, in turn with these, copies 97,000 to 127,000 a second to one peer, with under 0.1% lost for 4 s. It runs in `NOTRACK` mode with no internal cache, copies after the fact,
and is not charged for the kernel's own tracking.

Both results depend on the machine. On two of 8 cores, commit bb26e85 took 264 to 266 bytes and reached 4.9 to 5.6 times conntrackd; without its [short forms](short-forms.md) it took 303 to 305, at 4.5 to 5.8 times.
The bytes need full datagrams, so a site with many forwarders will send more.

The limit is the homes' cores, which are full. In `perf record -F 4000 -p PID` of one home, while its table grows, the kernel has 23% (7% for new pages) and the C library 12%, mostly `malloc`.
The table's three writes have 16%, and no other function has 3%.

## Capacity

    bench/run capacity --mode bundled --sizes 250000 --repeats 1    # 32 quiet cores, 47 s; with no options it searches

Each trial is a drill of `scenarios/large/capacity.toml`: Kestrel's mix, packet sizes and links, on six forwarders with a pinned core each and
twelve agents. A site loses power after 22 s of churn. A size holds if no promise breaks, no young connection is lost, nothing is refused in
calm, and `fabric_delay_ms.p999` is under 10. `--node-program` runs another build's nodes in the same lab.

| Connections a core | Mpps in all | `p999`, ms | Held | `reset_ms.max` | Refused as busy | Busiest forwarder, share of its core |
|---|---|---|---|---|---|---|
| `baseline`, bundled, 25,000 | 0.20 | 11.6, 14.9, 16.1 | 0 of 3 | 1,390 to 1,639 | 0 | 0.34 to 0.38 |
| **Bundled, 250,000** | 1.94 | 7.4, 9.5, 12.8* | 2 of 3 | 1,579 to 1,633 | 0, 0, 5,686* | 0.59 to 0.63 |
| Bundled, 300,000 | 2.33 | 9.0, 12.4, 14.0* | 1 of 3 | 1,624 to 1,897 | 7,357 to 17,289 | 0.63 to 0.68 |
| `baseline`, one packet a datagram, 25,000 | 0.20 | 13.1, 13.5, 22.9 | 0 of 3 | 1,412 to 1,642 | 0 | 0.44 to 0.46 |
| **One packet a datagram, 50,000** | 0.39 | 3.2, 3.5, 3.6 | 3 of 3 | 1,404 to 1,410 | 0 | 0.53 to 0.56 |
| One packet a datagram, 75,000 | 0.58 | 8.5, 9.0, 16.6* | 2 of 3 | 1,410 to 1,464 | 0 | 0.69 to 0.74 |

\* The host took 17 to 127 s from the machine's cores during the run (`steal` in `/proc/stat`), against under 8 s in the others.

**The slowest run at 300,000 broke a promise:** 118 attempts were not answered in time. One packet in it was 5 s late. No other run broke one, and none was void. The search reports only a size that held three times and never failed,
so by its rule 250,000 does not stand either. About 1 ms of each delay is the lab's own. Bundles here are up to 8,900 bytes and go to few hosts, which flatters them.

**The miss** is the forwarder's core in the second after the loss. This is one at 400,000 connections (`perf record -F 4000 -p PID`, cut by time):

| Share of its core | Before the loss | The 0.8 s after the first probe |
|---|---|---|
| Busy | 89% | 100% |
| The kernel, mostly sockets | 33% | 18% |
| Parsing packets and finding routes | 7% | 12% |
| Answering lookups and reports of closed clients | 0 | 8% |
| Opening cases, and keeping their packets | 0 | 6% |
| Each other function | under 5% | under 3% |

The profile is flat. A lost connection costs about 12 µs. At a million a core that is 2.4 s for each forwarder, and the resets are due in 2 s. Every home also records
every new connection, and 300,000 a second take 0.7 of its core. Without bundles, 150,000 connections are 234,000 packets a second after the loss: about three quarters of
what `wire` reaches with no churn, probes or lookups.

When every node stalls near capacity, [some connections are over 1 s late](comparing.md#older-results-that-still-warn).

## A site loss at 300,000 connections

    flowfabric drill scenarios/large/kestrel-one-machine.toml --scale 0.01    # needs about 13 free cores

All six runs held, with nothing excused.

| ms | `baseline` | Now |
|---|---|---|
| `fabric_delay_ms.p50` | 1.5 | 2.0 |
| p99 | 2.5 | 3.4 |
| p999 | 13.5, 18.7, 20.0 | 3.8, 3.9, 7.2 |
| max | 95 to 104 | 7.6 to 10.8 |
| `bystander_delay_ms.p999` | 4.2 to 5.9 | 4.5 to 5.3 |
| `reset_ms.max` | 1,407 to 1,644 | 1,380 to 1,406 |
| The nodes' CPU, s | 349 to 371 | 244 to 249 |

The median and p99 are worse than at `baseline`, probably because a busy packet loop rests for up to 0.5 ms. The run of 7.2 ms was not traced.

## The slowest packets

    flowfabric drill scenarios/large/slowest-packets.toml

This adds a reconnect storm, a table rebuild and a catch-up to the loss of a site, at 25,000 connections a core on 40 ms links. No run broke a promise.

| ms | `baseline` | Now | Aim |
|---|---|---|---|
| `fabric_delay_ms.p99` | 44 to 55 | 3.5 to 3.9 | |
| `fabric_delay_ms.p999` | 73 | 4.5, 4.6, 7.5 | 5 |
| `fabric_delay_ms.max` | 75 to 77 | 46, 111, 168 | |
| `bystander_delay_ms.p999` | 45 to 51 | 5.2, 5.7, 8.1 | 5 |
| `reset_ms.max` | 1,240, 1,548, 1,551 | 1,217 to 1,242 | 1,500 |
| `catch_up_ms.max` | 1,784 to 1,838 | 1,263 to 1,818 | 2,000 |

[Eleven more runs](huge-pages.md#options), of a build shortly before, had a p999 of 4.0 to 5.9 ms, and 8 of them met the aim. One of their catch-ups took 2,147 ms.

**The misses.** Most of a bystander's delay is there with no fault: the median is 2.7 ms and p99 4.0, in a lab that is itself 1.4 ms late at p99, and its relay 1.0.
What is left over 5 ms has no cause that a profile of the whole machine (`perf record -a -F 4000`) showed. The single slowest packets, which can be later than at `baseline`, were not traced.
See [the journal](slowest-packets.md).
