# The figures of 0.5.0

[The manual](../docs/reference/performance.md) has the commands, the machines and the runs that are not listed here.
Three machines were used: the first with 3ee47cd0 and 26b34428, the second with 9164dc86, and the third with 030fc6a9.

## Targets

Ratios are to 0.4.0 (fc50a8eb), from the two pairs that were not starved. "Earlier" marks a figure from a development build of this release.

| Target | Result | Figure | Profile or cause |
|---|---|---|---|
| CPU 0.5 | Missed | 0.60, 0.57 | Below; [openings](openings-in-rings.md), [agents](agent-cost.md) |
| CPU 0.33 with three copies | Missed | 0.61, 0.61 | Below |
| Worst second 0.5 | Missed | 0.90, 0.89 | Below; [the storm](lighter-storm.md) |
| 1 KB a connection | Missed | 1.5 | [The ledger](ledger-ring-and-buckets.md) |
| `p999` of 10 ms in the cost run | Missed | 19, 12 | Not traced |
| The same with a lagging site | Met | 4.6, 5.0 | |
| 3 late in 10,000 moved | Met | 0.2 to 0.9 | |
| `max_flows` in a host's kernel | Not measured again | | [The host's table](host-table.md) |
| A host adds 800 ns | Missed, earlier | Twice its roofline | [Routine packets](routine-packets.md) |
| 16 threads cost 1.1 times one | Missed, earlier | 1.16 to 1.37 | [One program](one-program.md) |
| Twice Katran | Missed, earlier | 1.2 to 1.5 | [One program](one-program.md) |
| The lab's CPU 0.45 | Missed | 0.76, 0.73 | [The lab](lean-lab.md) |
| A fifth of Kestrel on one machine | Missed | A tenth | Below |
| Kestrel whole | Missed | No valid run | [Kestrel whole](kestrel-whole.md) |
| A million connections a core | Missed | 270,000 | Below |
| Kestrel's mix over UDP | Missed narrowly | 9 late answers at a tenth | Not traced |
| Overload: nobody harmed, 80% served | Met, in one run | 0; 81% | |
| Floods: 99% get in | Met, in one run | 100% | |
| 1.5 times `XDP_DROP` | Missed, earlier | 1.6 to 2.0 | [Floods](shedding-floods.md) |
| Lossy links, slow routers, short cuts, a noisy address | Not measured again | | [Links](lossy-links.md), [routers](lighter-storm.md), [cuts](short-cuts.md), [limits](limits-and-blocks.md) |
| Three copies: a median wait under 10 ms | Missed under load | 27, 28, as a difference of medians | Not traced |
| Three copies: shares within 1% | Met | 0.5%; 2.8% when starved | |
| Three copies: no more late than six | Met, in one run | 2, against 5 | |
| Sixteen sites cost 1.3 times six | Missed, earlier | 1.30 to 1.63 | [Changing sites](changing-sites.md) |

## Beside earlier versions

The builds ran in turn, each with its own lab. The first pair of the upper table was starved.

| | 0.4.0 | Now |
|---|--:|--:|
| Core-µs a connection-second | No figure, 6.40, 6.30 | 4.26, 3.86, 3.61 |
| Worst second, cores | No figure, 8.79, 8.86 | 7.25, 7.95, 7.90 |
| Bytes a connection | No figure; 1,966; 1,961 | 1,536; 1,510; 1,507 |
| The lab's core-µs | No figure, 4.36, 4.27 | 3.59, 3.32, 3.10 |
| `p999`, ms | No figure, 14, 13 | 45, 19, 12 |
| Late | No figure, 171, 163 | 13, 5, 5 |
| Refused | 1.2 million; 2,530; 2,504 | 22,463; 4,199; 2,575 |
| 91,000 connections and a site whose membership lags 5 s: `p999`, ms | 379, 348, 348 | 18, 4.6, 5.0 |
| Late there | 25, 24, 27 | 0, 1, 2 |

| `many-hosts.toml` | 1ab2fb97 | Now |
|---|--:|--:|
| `cost.product_cpu_s` | 374, 302 (broken), 396 | 184, 223, 216 |
| `p999`, ms | 146, 606, 348 | 12, 25, 14 |
| Time that the host took, s | 144, 476, 34 | 1, 6, 2 |

The host took far more from the old build's runs, so their delays are no fair comparison.

## The search for the largest load

Settings are the manual's unless named. No run misrouted or doubled a connection.

| Share of Kestrel | Setting | Host took, s | Late | Late resets | Late answers | Calm refusals | |
|---|---|--:|--:|--:|--:|--:|---|
| 0.10 | | 311 | 1,885 | 439 | 0 | 192,304 | |
| 0.10 | | 804 | 1.5 million | 29,043 | 342,376 | 6.9 million | Void; 26 broken |
| 0.10 | | 9, 4, 1 | 28, 39, 35 | 0 | 0 | 0 | The manual's; the third is of a later commit |
| 0.10 | UDP | 1 | 33 | 0 | 9 | 0 | |
| 0.12 | 18 forwarders, rests of 5 ms | 1 | 784 | 13,841 | 23 | 0 | |
| 0.13 | | 118 | 392,150 | 40,836 | 5,427 | 1.9 million | |
| 0.13 | Three copies, 5 ms | 3 | 3.4 million | 43,632 | 145,991 | 2.2 million | Void; 310 broken |
| 0.15 | Three copies, 18 forwarders, 6 ms | 53 | 4.8 million | 636,818 | 9.2 million | 7.3 million | Void; 77,034 broken |
| 0.16 | | 1 | 9,905 | 31,020 | 0 | 1.3 million | |
| 0.20 | Six copies; three | 14; 1 | | | | | 5.8 and 4.9 million were open after 150 s |

The storm breaks first. At a tenth the busiest forwarder already uses 85 to 97% of a core in the worst second. At 0.16 the
product and the lab take 25.5 of 32 cores before the loss, so a fifth cannot fit. The broken connections of the void runs were not traced.

## Profiles

The roofline for Kestrel is 13 cores, or 0.43 µs a connection-second. The steady cost is 3.3 to 3.5, which is eight times that.
The profile is flat. `ComingPackets::begin`, where an agent loads its holds, has 6.8%, `memmove` 5.2%, `parse_packet` 3.5% and the
forwarder's `load_ahead` 3.1%. In the second second after the loss, the kernel's `_raw_spin_unlock_irqrestore` leads with 7.5%.

**Three copies cost the agents what they save the forwarders.** The forwarders took 57 to 58 core-seconds against 63 to 67, and the
agents 69 to 70 against 55 to 59. No agent's counter differs enough to explain it. In a profile, `ComingPackets::begin` grows from 6.8%
to 18.3%. So the same lookups in the table of holds take longer. With 325,000 connections a host, the agents took 8.9 cores against 5.3.
`HoldIndex` orders its entries by shard first. So the likely cause, found by reading and not tested, is that a host then gets flows of only some shards, which crowd into a part of its index.
That profiled run also refused 8,523 in a calm.

## Not measured

- **`wire` stops on its own check:** 86 packets in `pps_bundled_lane`, and 194 in `pps_xdp_2000_hosts`, "arrived changed, or at the wrong host".
  That count also includes questions to another host, and datagrams that the stand-ins cannot read. Which of these it was is not known. One run on three busy cores had none, but stopped since 1,151 more packets arrived than the million that were sent, as runs of 0.3.0 did.
- **1,200 forwarders did not start** on one machine, whose limit was 20,000 open files a process.
- One full run each of `kernel` and `engine` was cut off by our time limit. The manual's run of `engine` overlapped `wire`, on other cores, for 26 s.
