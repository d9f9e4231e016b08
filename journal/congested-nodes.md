# Checks of paths kept a machine congested

**Problem.** In a run of 30 million connections on 78 machines, one machine's network became congested while it was short of CPU, and stayed so for 100 s after the CPU came back.
It sent 550 to 900 Mbit/s where the others sent 110, and lost 20,000 to 60,000 datagrams a second in front of its nodes. A node took itself for overloaded only if its own socket dropped.

## In virtual time

Three sites have 16 forwarders and 16 hosts each. One of each, from every site, lies behind one queue in each direction, 50 ms deep. The queue also carries 6,000 datagrams a second that stand for the kernel's tunnels.
It has room for half of its calm load for 3 s, and for 1.5 times that load afterwards. The table gives the datagrams offered toward those six nodes in one second, without the 6,000.

| | Calm | Squeezed, before | 10 s later, before | Squeezed, now | 10 s later, now |
|---|--:|--:|--:|--:|--:|
| Trials | 0 | 24,475 | 0 | 0 | 341 |
| Checks of size | 0 | 1,167 | 4,024 (11.3 MB) | 27 | 2 |
| Reports, direct and relayed | 0 | 6,285 | 8,852 | 809 | 22 |
| Lone pings and pongs, and questions about them | 96 | 1,878 | 4,905 | 1,218 | 88 |
| Relayed messages | 181 | 2,471 | 3,654 | 948 | 218 |
| All | 1,379 | 40,861 | 24,412 | 5,947 | 2,262 |
| All, in MB | 0.2 | 8.1 | 13.9 | 1.0 | 0.3 |
| Lost | 0 | 37,631 | 19,506 | 4,072 | 0 |

So trials fill the queue, and checks of size and relayed reports keep it full. Each sender has a budget, but the victim gets the sum of them. Now the last loss is in the first second after the squeeze.

## The change

A node that loses on many of its paths at once, also inside its site, says so with the flag for overload that its reports already have. Both ends then spare the path: see docs/liveness.md. No message has changed.

Each part of the first version was switched off in turn, with queues of 300 ms and one seed.

| Without | Lost in the 7 s after the squeeze |
|---|--:|
| (All are on.) | 6,600 |
| Reports take no relays. | 9,000 |
| The congested node excuses missing pongs. | 14,100 |
| Losses are forgotten, and no detours are sought. | 17,200, and still losing |
| No trials. | 18,300 |
| No checks of size. | 19,900 |
| Fewer repeated pings, no questions about them, and no report for each ping. | 49,000, and still losing |

## What went wrong on the way

| Seen | Cause | Fix |
|---|---|---|
| The congestion came back after 4 s. | The victim began all its trials and checks of size at once, with full budgets. | For 3 s it holds one trial at a time, checks no sizes, and believes one bad sample. |
| The queue stayed just full for 3 s. | Every forwarder with a slow round timed the congested home 20 times a second, and then ignored the answer. | It does not ask a home whose silence is excused. |
| One seed gave different runs. | The words of overload left in a hash table's order. | They are sorted. |
| A packet went round to a host that loses 10% on every path. | With its losses forgotten, a path lost its allowance for pings that go missing by chance. | A path to an overloaded peer has that allowance too. |

With queues of 300 ms, eight seeds of `CongestedColumn.*` all lose nothing from 2 s after the squeeze. During it they offer 1.35 to 2.03 times the calm load, so one misses the test's bound of 2. The old code offers 7.6 to 10.6 times on the first seed, and resets a live host's client.

## Left

- It has not run on real machines, and the simulator has no kernel tunnels.
- The extra traffic is bounded, but is no small share: a squeezed node is still offered about 750 more datagrams a second.
- A node that loses only outward learns of it from its peers' reports, and no test covers that alone. A whole site behind a full link is treated as before.
- A node whose card always loses on all paths stays congested, so a narrow or still lossier path to it is not found.

A byte more in a proposal later moved the test's one draw from 1.56 to 2.06. Ten draws gave 1.46 to 2.06 with that byte, with a mean of 1.69, and 1.48 to 1.85 without, with a mean of 1.64.
So the test now bounds the mean of four draws, the old one among them, by 1.9, and demands the recovery of each.
