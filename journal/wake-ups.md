# Long rests for a crowd

## The problem

A busy node of a small fabric woke 2,000 times a second. A pass costs a forwarder about 86 µs and an agent 41 µs, however little it carries, and the floor is about 45 and 30: 15 µs to wake, and 2 for each destination.
So a cheaper pass gains a factor of two at most, and fewer passes gain five. With 600,000 connections on six forwarders and twelve agents, passes were two fifths of all CPU.

## Options

Kestrel's mix through a site's loss, 600,000 connections. The two builds of each pair ran side by side on a shared machine, so compare only within a pair.

| Pair | Build | Cores, calm | Cores, first second of the loss | Moved packets' delay p50, p999, ms |
|---|---|--:|--:|---|
| 1 | Rests of 0.5 ms | 5.38 | 6.38 | 4.1, 16 |
| 1 | **Rests of up to 2.5 ms above 50,000 inputs a second**, under `perf` | 3.22 | 5.63 | 4.4, 27 |
| 2 | The same | 3.17 | 4.61 | 5.8, 25 |
| 2 | And a knock starts only a brief pass | 3.17 | 4.68 | 6.8, 26 |
| 3 | Long rests | 3.32 | 5.51 | 4.4, 16 |
| 3 | And brief passes | 3.29 | 5.27 | 5.9, 16 |

With 1.2 million connections on another machine, three runs of each in turn, long rests and [one decoding](framing.md) together took the cost from 5.5, 5.9 and 6.2 to 5.3, 5.3 and 5.6 core-µs for a connection-second.
That machine was overloaded, since we ran two drills on it at once, and its host took 60 to 250 s from each run. The old build refused 0.6 to 1.9 million in the calm, and the new one 146,000 once. So these figures show only that the new one is no worse.

## Why

[An earlier entry](rests.md) refused long rests in small fabrics, since one client that waits for each answer would pay them on every round trip. Such clients cannot send 50,000 packets a second, so the rate tells the two cases apart.

Brief passes lost, and are in `experiments/brief_passes.patch`. We guessed that the passes which knocks start were most of the storm's cost. They are about a twentieth, and without them a moved packet waits out its ingress's whole rest, which adds over 1 ms at the median.
The storm's cost is its own work.
