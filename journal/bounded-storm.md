# A storm that does not feed itself

## The problem

In [Kestrel's sixth run](kestrel-whole.md#with-a-resilient-router), 4.8 million lost clients drew 31 million probes, and their median reset took 4.7 s. Each node's counters showed why.

- With three copies, every connection of the lost site has the same two other voters. Those two sites kept all the notes and sent all the resets.
- A note with no answer in 500 ms became a lookup. That sent the packet to every site, and then asked every host.
- A note that was 1.5 s old at the verdict was thrown away. Its client was probed and witnessed again, through the same queues.
- A route that came over 1.7 s late was thrown away too.

## The least work

A RST needs the client's number, and witnesses who were asked after its packet came. A moved packet needs a vote, and its host's word.

| For one connection | Least | Before | Now |
|---|--:|--:|--:|
| Lost, three copies: messages, bytes | 4, 55 | 6.1, 93 | 5.1, 91 |
| Lost, six copies, with the home apart from the ingress: messages | 6 | 12 | 10 |
| Lost: RSTs in a crowd | 1 | 5 | 3 |
| Moved, six copies: messages, bytes, without the packet's last hop | 5, 320 | 7.9, 525 | The same |

The second and third rows are counted from the code, and the others in drills. A moved connection has 1.4 packets under way before its route comes.
The [deposits](deposits.md) add 130 to 230 bytes for a lost connection, and with three copies the moves of the votes add about 380.
In lanes, the displaced players' own packets are most of the bytes. By calculation they are all of the 255 Mbit/s that each machine went on sending after the loss.

## The design

The forwarder that sees a lost client keeps its number, asks once, and gets a finding that stands while the host is silent. The verdict, later packets and fresh probes then need no message.
A question is repeated only when a later one has been answered, as in TCP's RACK. Lookups remain for 500 clients and 100 more a second, so a small fabric gets round a lagging site as before.
A late route is cached with its true age. While answers are late in bulk, no TCP lookup asks every host, and the probers take turns.

## What it gains

| | Before | After |
|---|--:|--:|
| Kestrel whole: rounds of witnesses for a lost client | 2.4 | 1.04 |
| The same: probes in the first seconds | 4.7 | 1.4 |
| The same: median reset, ms | 4,653 | 1,843 |
| 500,000 connections, all forwarders on one core that was 85% busy: median reset, ms | 1,565 | 1,434, 1,475 |
| 360,000 connections, a third of the forwarders paused three times in the storm: wide lookups | 62,000 | 40,000 |
| The same: late resets, of 60,000 | 59,000 | 40,000 |
| 1.2 million connections on 32 free cores: cores in the worst second | 7.43, 7.29, 7.37 | 7.27, 7.28, 7.20 |

The Kestrel runs differ in much else: the later had 74 columns in place of 48, and stalls no longer moved routes. The paused drill's later build has those other changes too. The other two pairs have only this work.
**So the work is bounded, but it is no cheaper when nobody is late.** The aim of half of 0.4.0's worst second is missed, and the figure stays at about 0.85.

These smaller changes are in the last row. The figures are samples at 2,000 a second, for 75,000 to 90,000 lost connections, of about 2,000 that the storm adds.

| Change | Before | After |
|---|--:|--:|
| A waiting guard of a young client does not load its hold, and guards lie in an array. | 277 | 97 |
| Nudges wait in queues, whose holds are prefetched, and not in a heap. | 92 | under 24 |
| The auditor leaves a failure's news for two seconds. | 85 | 37 |
| Questions are not looked at until they may be overdue. | 71 | under 24 |
| The queues allocate 64 entries at a time, and the clients' index is prefetched. | 222 | 215 |

## What is left

The worst second adds 16 µs for a lost connection and its 0.84 moved ones, against a roofline of 1.4. No function has over a twentieth of that.
The largest are decoding, the index of clients, deposits, the prober's scan, `malloc` and the growth of the route cache. Page faults are under 3%.

About two fifths of it are the passes that knocks start. These drills had 1.2 million young connections. Three further rounds lost most of their time to the host, and are left out.

| Knocks | Cores: calm | Worst second | Moved packets' delay, ms: p50 | p999 |
|---|--:|--:|--:|--:|
| As they are | 3.6 | 6.7, 7.0 | 6.4 | 22 |
| At most one pass in 1.2 ms | 3.5 | 6.2, 6.2 | 9.0, 6.8 | 26, 18 |
| None | 3.6 | 5.5, 5.5 | 10.4, 9.7 | 24, 27 |
| [Brief passes](wake-ups.md), at three paces | 3.6 | 6.4 each | 6.5 to 7.9 | 17 to 18 |

Delay ranks above cost, so knocks stay. Brief passes gained a twentieth, as they had before, and one run of each is too little to show a better tail.

In the later Kestrel run 22% of the resets were still late, and the verdict came about 300 ms late. We suspect the silence clock, which crawls as soon as a node's timers are 20 ms late. A site's slowest monitor decides, and an ingress's own clock can hold the verdict off again.

| Not built | Why |
|---|---|
| Reset on the cached route alone | One lost straggler can keep a stale route fresh. Comparing sequence numbers would make a wrong reset unlikely, and not impossible. |
| Send the moved packet with the question, and let the gate check and deliver it in one step | It would save two of five messages and two waits, so that knocks could go. But a stale vote would then bring a live packet to a wrong host, which counts as [a stray](bugs/strays.md). |
| Put off a round of probes while answers still stream in | Behind a slow router the clients' own packets look the same, and the silent ones would be reset late. |

## The agent

Its calm cost is unchanged: 1.35 to 1.6 µs for a connection-second of Kestrel's mix, against a roofline of 0.22. Loading the index and the holds is 15%, and no other function has over 5%.
Half of that loading is the walk of small pages' tables, so [huge pages](agent-cost.md#what-did-not-work) could gain 7% of an agent at most.
Of 1.5 KB for a connection, the agents have 0.2 in holds and 0.1 of heap, most of it fixed. The forwarders' 1.2 must shrink for the aim of 1 KB.
