# What a lost connection costs

## The problem

At Kestrel's size a site's loss ends 5 million connections while 4 million others move. In 0.2.0 each lost one had a case at its ingress, a quorum read, a note
with a deputy, and at least two probes, since the first home distrusted every mark once. Closed connections were probed too. That work is what overloaded the forwarders in the largest runs.
The aim was 3 probes and 3 µs for each.

## Options

| Option | Outcome |
|---|---|
| Reset on the local home's vote alone | Unsafe: the vote may be stale, and the RST has a live connection's exact number. |
| Homes push sums of their votes for silent hosts, and agreement proves a whole bucket | An earlier prototype cut quorum reads by two thirds. But a sum that is older than the packet proves nothing, now that a new connection may open on a dead host's tuple. And the other homes need a message for each client anyway, or they go on probing. Not built. |
| Believe a packet whose numbers lie just after the vote's ISNs | No message at all. It fits only short streams, and is a matter of odds. Not built. |
| **One message to each other home, which is the question, the mark and the deputy's note at once** | Chosen. No case and no timer for a tuple: a queue for each silent host, and two places in it. |

A mark now means that this home holds the client's number, and can take over. So no mark has to be distrusted.

## Figures

`bench/run loss`: 600,000 connections on Kestrel's links, with and without the loss. The machine had twice as many busy threads as cores, and all the extra CPU is charged to the lost connections.

| | Probes | Quorum reads | CPU, µs | Last reset, ms |
|---|--:|--:|--:|--:|
| 0.2.0, silent clients (half the size) | 2.0 | 1.0 | 19 | 1,412 |
| 0.2.0, Kestrel's rates (half the size) | 1.9 | 1.0 | 62 | 1,383 |
| The first build, silent | 1.0 | 0 | 23 | 1,384 |
| The first build, Kestrel's rates | 0.8 | 0 | 19 | 1,406 |
| Now, silent, one forwarder a site that wakes every 4 ms | 1.0 | 0.01 | 7.7, 9.1 | 1,460 |

The last row is two trials, and the others one each. At Kestrel's rates that build reset everyone within 1,431 ms, but one moved connection was 5 ms late, so the benchmark gave no figure.
With Kestrel's churn and 120,000 connections there were 22,035 probes and 67 quorum reads for 20,306 resets.

**The 3 µs is not met.** In the first four rows most of the cost is that of waking idle processes for a few packets, so the last cannot be compared with them. In a profile, about 2.5 µs
were the homes' notes and copies, 1.7 the deposits (since made cheaper), 1 the prober's scans of 4,096 shards, and the rest the wire and the kernel.

## Wrong guesses

- *Fewer messages will show as less CPU.* Not in an idle fabric: the first build measured no better than 0.2.0 with silent clients.
- *After a second failure, probe as often as possible.* An answer that the router gives to the failed ingress uses up the client's one answer in 500 ms. Waiting 510 ms first cured a reset at 2,060 ms.
- *Any lookup may mark the vote.* With no quorum a client must be seen at its own ingress. A lookup that had only been taken over stopped the probes, and the client was never reset.
- *Returning a packet to its ingress costs nothing.* The ingress waited for the lagging homes all over again, and the reset came at 2,113 ms. It now counts from the packet's arrival.

## What is left

- A UDP flow still has a case, since its ICMP error has more conditions.
- A client that vanished long ago never answers, and gets about 20 probes.
