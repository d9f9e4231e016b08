# What the first fixes after 0.6.0 cost

0.6.0 and the code with most of the fixes (c07c8a44) ran in turn on one machine of 32 virtual cores, three times each, in real time. Each ran under its own lab.
The drill is [the largest load](../docs/reference/performance.md#the-largest-load), with 3 million connections. The other rows are `bench/run kernel --echoes-only --rounds 3` and `bench/run engine --millions 1`.

| | 0.6.0 | With the fixes |
|---|---|---|
| Seconds that the machine waited for its host's CPU | 2, 4, 33 | 10, 25, 72 |
| Misrouted, broken or doubled | 0, 0, 0 | 0, 0, 0 |
| Late connections | 15, 15, 433,078 | 53, 70, 69 |
| Of those, only by a FIN | 9, 7, 29,143 | 40, 26, 42 |
| Late resets | 0, 0, 484,793 | 0, 1, 0 |
| Refused | 13,661, 10,152, 698,966 | 6,338, 15,285, 7,306 |
| Forwarders' CPU, s | 222, 223, 264 | 231, 241, 234 |
| Agents' CPU, s | 160, 159, 184 | 166, 174, 169 |
| A round trip in the kernel, µs | 131, 135, 140 | 134, 141, 134 |
| A packet in the engine, ns | 123, 121, 126 | 133, 126, 140 |

0.6.0 collapsed in its third run, and the new code did not, though it lost more CPU. Without a collapse about four times as many are late. The removal of the early SACK is the likely cause, which was not tested alone.
The nodes' CPU rose by 4 to 9% and the engine's by 7%, but so did the lab's, and those runs waited longer for the host. No run held every promise.
