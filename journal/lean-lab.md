# A cheaper lab

**The problem.** At 7% of Kestrel the lab took 9.5 of a machine's 32 cores, as much as the product. So it decides how much one machine can judge. The aim was 0.45 of that, for the same packets, TCP and checks.

**The aim is missed: the lab takes 0.71.** These runs had twelve forwarders and twelve hosts on 32 quiet EPYC cores, with default threads, and the same product. Old and new ran in turn.

| 2.1 million connections | Before | After |
|---|---|---|
| Core-µs for a connection-second | 4.27, 4.53, 4.53 | 3.23, 3.18, 3.20 |
| Cores of clients | 4.2, 4.5, 4.6 | 2.8, 2.8, 2.8 |
| Cores of servers | 2.9, 3.1, 3.1 | 1.9, 1.9, 1.9 |
| Cores of the relay, which is unchanged | 1.7, 1.8, 1.8 | 1.8, 1.7, 1.8 |
| Bytes for a connection | 970 | 904 |
| The workers' lateness, `p99` and `p999`, ms | 2.5; 3.6 to 5.2 | 2.2; 5.7 to 7.8 |

On four crowded cores, with 450,000 connections and only the first change below, the ratio was 0.91.

## The roofline

A model with one cache line for each end, and no sockets, takes 65 ns for a packet at both ends. Kestrel has 2.4 packets for a connection-second, so that is 0.16 µs.
The kernel has about 30% of the workers' time and 68% of the relay's, which is 1.25 µs. The bundles towards the forwarders are nearly full, so little of that can go.
With the etcd proxy and the monitors the floor is about 1.5 µs, or a third of the old cost. The aim would leave all of the lab's own code 0.65 µs, and it takes 1.85.

## The design

| Part | Before | Now |
|---|---|---|
| A packet's bytes | The product's builder and parser, and three sums | `plain_packets`: whole words, straight into the datagram. The payload is compared with the pattern, whose sums are known. |
| TCP | Every segment took the general path. | A *smooth* end predicts the next header (`tcp_end_smooth.cc`). |
| Timers | One for each connection, which rang in vain after each write | One wheel for each kind. A stopped timer costs one look at its slot. |
| Finding a connection | A hash map with keys, two misses | `SlotIndex`: one line, and 12 bytes a connection |

An end of one cache line, which grows into the general one when something is unusual, was not built. Five adjacent lines cost 19 ns and one costs 7, so it would save about 50 ns of an exchange's 600.
Two sets of round-trip estimates and the timers alone fill that line. And two fifths of Kestrel's writes come from matches, which always have several segments in flight. It remains the way to less memory: a client takes 384 bytes, and a session 256.

## The same packets and checks

`tests/lab/quick_paths_test.cc` plays whole drills in virtual time with and without the quick paths: in a calm, on bad links, with changed packets, and through faults. Every packet, observation and figure must be equal.
All four fail if the quick path leaves out its measurement of the round trip.
It also flips each bit of plain packets and swaps their bytes, and the quick reader must pass nothing that the general one reads otherwise.

Timers and the index have no general twin. So each connection first got dice of its own, which makes its packets independent of the order of work. The old and new workers then gave the same digest of all packets, with their times, and of the figures.
That was for 30,000 connections of Kestrel's mix over 13 s, with no loss and with 3%.

## What each change gains

These are the workers alone, in virtual time with no sockets. Single runs drifted by 30%, so the variants ran at once, most of them taking turns on one core.

| Change | The workers' own time |
|---|---|
| The four parts above, which were not timed apart | 0.60 |
| Prefetching farther ahead and for whole flights; reading a tag in place | 0.85 of that |
| Asking for each slot's first line in one tight loop | 0.90 |
| Keeping a traffic group's slots together | 0.97 |
| **Not kept:** a bitmap of wanted timers, in place of the look at the slot | 0.99 |
| All prefetches in tight loops, 64 slots at a time | 1.17; most seem to be dropped |
| Wheels that turn in 64 ticks; in 16 | 0.96 to 1.00; 1.08 |
| Prefetching the small tables at the start of each pass | 0.97, within the noise |
| One prefetch for a flight, in place of three | 1.09 |
| Prefetching a client's whole story, and two lines of a flight | 1.10 |

A worker now takes ten times the load before the drill starts another. That made five of each kind at 7%, in place of eight, and is part of the 0.71. It is the likely cause of the higher `p999` of lateness.

The relay's heap had 8% of its time in a profile. A B-tree in its place was not kept: the relay took 0.34 and 0.30 cores with the heap, and 0.32 and 0.31 with the tree.

## Wrong guesses

- Halving the workers' code would nearly halve the lab. With sockets the same code takes about twice as long as alone, before and after, and the kernel and the relay do not shrink.
- A rolling prefetch hides a miss. Here the time stayed on the prefetch itself, as if it waited for the nested page walk. Only prefetches that follow each other closely overlapped.

## What is left

An exchange still touches seven random pages: the client three times, the session twice, and two indexes. Those waits are about a third of the workers' own time.
The relay copies each datagram four times, and two copies would do. UDP ends and a game's own transport use the quick translation, but have no quick steps.

## Fewer trips through the kernel

In the first run of the whole load in slow motion the lab took 150 of 400 cores. Twelve client threads each sent a small datagram to each of 300 forwarders every millisecond, though
those read only every 3 ms. So the clients now wake as seldom as the scenario's `batch_ms`, up to 3 ms, and the workers and the relay send their jumbo datagrams in runs.
The longer wait is charged to the fabric, so no judgement is looser. The tables' pages are taken by several threads, where one had needed 44 real seconds.

**This makes drills cheaper, and no real fleet.** Three labs ran side by side in slow motion, with the same nodes and 1.2 million connections. The two changes were not timed apart.

| Cores, one run | Clients | Servers | Relay | Core-µs for a connection-second |
|---|--:|--:|--:|--:|
| Before | 2.35 | 1.58 | 1.07 | 4.2 |
| After | 1.94 | 1.40 | 0.94 | 3.6 |
| Not kept: the heap on huge pages too | 2.04 | 1.43 | 0.97 | 3.7 |

The aim of 2.2 µs is missed, and memory is unchanged at about 930 bytes a connection. In the whole run, a quarter of the clients' time and over a third of the servers' was in the four functions
that wait for their ends' cache lines. The guess that small pages under the segments in flight caused those waits was wrong. Only ends of one line would help, and they would also halve the memory.
