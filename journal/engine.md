# The engine, a second time

After [the first round](speed.md), `engine` stood at about 150 ns a packet for a million flows and 140 ns for 30 million, against aims of 45 and 65.
A flow in a home took 50 to 52 bytes, against 48. The figures here are from a shared EPYC virtual machine.

## Why the small table seemed the slower

It was not. The same program took from 70 to 121 ns at a million flows, from one run to the next. The MAC, which touches no table, went from 27 to 41 ns with it.
So the core's own speed changes, most likely with the work on its sibling thread. At equal MAC times the old code took 72 ns and 100 ns.
Read `mac_ns_per_packet` as a gauge of the machine. The trials below are given as a packet's time divided by the MAC's, which is steadier.

## What was tried

At a million flows. Each row builds on the last one that was kept.

| Trial | Time over the MAC's | Kept |
|---|---|---|
| The start | 2.6 to 3.0 | |
| A tag byte for each slot, searched eight at a time (`experiments/tagged_slots.patch`) | 2.9 to 3.4 | no |
| Find a group's routes in a loop of their own | 2.5 to 2.8 | yes |
| Prefetch three lines in place of two | 2.8 to 3.0 | no |
| Steer one group of 16 while the next one's entries load; hash from registers; one check for room in a message | 2.2 to 2.5 | yes |
| Find the hosts in a loop of their own too, and inline the common path | 1.7 to 2.2 | yes |
| Prefetch each host's datagram as well | 1.7 to 2.4 | no |
| Keep the route cache at most 65% full, not 80% | 1.6 to 2.2 | yes |
| At most 55% full | 1.6 to 2.4 | no |

- A load from memory took 200 ns or more here, and a prefetched line still cost about 9 ns when nothing else ran beside it. Groups of 64 paid that in a loop
  that did nothing else. Now it overlaps the steering of the group before.
- A packet leads to its entry, the entry to a host, and the host to a datagram. In one long loop, a search's mispredicted branch exposed that whole chain each time.
  Steering a packet may move the entries that were found for later ones, so the cache counts its changes, and those are then found again.
- XXH3 reads 13 bytes as two overlapping words, which had just been stored as five fields. Such a load waits for the stores. The hash's values are the same as before.
- The emptier cache costs 41 bytes a route, in place of 31 to 33.
- *Wrong guess:* tags would win, since they remove the long searches and the mispredictions. But they add a second place in memory that must be reached first.
  They were tried only with the old groups of 64.

## Holes in the heap

All 4,096 shards fill in step, so they all grew at once, in no order. Each left a hole too small for any other's new array.

| A table of 32-byte entries, filled alone | Allocated bytes a flow | Resident |
|---|---|---|
| Grow by a fifth when full | 43.9 | 51.5 |
| By 8% | 41.6 | 49.4 |
| Sizes staggered between shards | 43.9 | 50.9 |
| **Shards take turns, a lap for each seventh that the table gains** | 44.7 | 45.8 |
| A lap for each sixth | 44.2 | 48.2 |

*Wrong guess:* staggering would be enough. Chance still shuffles neighbours, and only exact order lets each old array join the last one's hole. With a lap for each sixth,
some shards fill before their turn. Taking turns also spreads the resizes evenly over time.

## Huge pages that were not there

The first round found that `mmap_threshold` changed nothing. Here, past about 12 million flows, shards outgrew glibc's threshold and were mapped apart, and
under half of the home's table was on huge pages. The units now set the threshold to 4 MiB, which brings that to 99%.
glibc 2.36 also gives no huge pages to a second thread's heap: a table filled in one had 0%, and 97% with `glibc.malloc.arena_max=1`.

Without the tunables, a packet takes 57 to 96 ns at a million flows. An allocator of our own would not need them, and [was built later](huge-pages.md).

## The MAC

intel-ipsec-mb gives the same tags with AVX-512. Timed alone:

| Bytes | OpenSSL, ns | intel-ipsec-mb, ns |
|---|---|---|
| 170 | 107 to 112 | 36 to 38 |
| 1,100 | 271 to 285 | 80 to 84 |

That would save about 19 ns of each bundled packet. It was not taken: the library is 12 MB and only for x86-64, so OpenSSL's path would have to stay beside it. It [was taken later](crossing-the-kernel.md).

## The result

`bench/run engine --packets 8000000`, old and new in turn, with other work on the machine:

| | Before | After | Aim |
|---|---|---|---|
| ns a packet, 1 million flows (8 runs) | 72 to 90 | 44 to 57, median 47 | 45 |
| ns a packet, 30 million flows (3 runs) | 95 to 107 | 68 to 82 | 65 |
| Resident bytes a flow, mean from 7.5 to 30 million | 49.6 to 49.7 | 45.5 | 48 |
| The same, from 0.25 to 1 million | 50 to 53 | 48 to 51 | |

When the machine was at its busiest, the new code took about 80 and 120 ns. In three short pairs of `admit` runs, a connection cost a home 4.0 to 4.6 µs before
and 3.9 to 4.9 µs after: no change that could be seen.

Where a packet's time goes, without the MAC and the benchmark's own work:

    perf record build/flowfabric-bench engine --millions 30 --packets 100000000    # with bench/run's GLIBC_TUNABLES
    perf report --time 75%-95%

| | 1 million | 30 million |
|---|---|---|
| Hash and prefetch (`Ingress::stage`) | 17% | 42% |
| Find the route and the host | 24% | 15% |
| Parse | 22% | 16% |
| Write the message | 20% | 14% |
| Copy it, and copy the datagram | 10% | 5% |
| Sweeps, audits and the rest | 7% | 8% |

At a million flows no part stands out, and the aim is within the machine's drift. At 30 million, what is added is the wait at the prefetch instructions, most likely
for page walks. A bare prefetched read of such a table costs 16 to 24 ns (`experiments/memory_floor.cc`), which is about the gap between the two sizes.
Link-time optimisation [lost](short-forms.md#link-time-optimisation-lost).
