# Longer rests, and knocks

## The problem

With 96 agents and 24 forwarders that each get little, 0.2.0 used as much CPU as `baseline`, and lanes alone changed nothing. In a profile of the agents, 26% was the task switch itself, 30% `sendmmsg`,
and 33% the two calls in which a pass sleeps. No function of ours had over 1.1%. The cost was passes, not packets. The machine was also so full that the slowest packets waited for a core.

## Options

One run of `many-hosts` each, unless there is a range, on 32 cores.

| | CPU, s | Moved, ms: p50, p999 | Bystanders, ms: p50, p999 |
|---|---|---|---|
| 0.2.0, its own lab, 80 s stolen by the host | 423 | 8.5, 350 | 7.1, 120 |
| 0.2.0, today's lab, four runs | 428 to 431 | 3.0 to 3.6, 31 to 49 | 3.4 to 4.5, 17 to 32 |
| Lanes alone, under `perf` | 447 | 4.9, 78 | 4.6, 26 |
| Every rest 2 ms (`node.batch_us`) | 216 | 7.3, 19 | 5.4, 9.5 |
| Only forwarders rest longer (by mistake), 145 s stolen | 369 | 17, 99 | 5.9, 46 |
| **Rests of up to 2 ms, and knocks**, three runs | 208 to 214 | 3.7, 14 to 16 | 5.1, 8 to 13 |

2 ms only just halves the CPU, so no shorter rest was tried. Knocks halve a moved packet's median wait. A rest is now one `epoll` call, where it was a sleep and then a poll.

Three designs were dropped on paper:

- **Steer the urgent datagram itself to the second socket.** It would overtake the others from its peer. That reorders bystanders' packets, and behind a backlog it would push the replay window past datagrams that
  still wait, just when the node is overloaded. A knock carries nothing, so it can be lost, forged or reordered. It causes at most one pass in 0.5 ms.
- **Rest less for a while after a moved packet.** Quiet connections go on moving for many seconds, so the forwarders would pay for short rests all that time.
- **Rest for 2 ms in every fabric.** One client that waits for each answer would see its round trip grow by milliseconds, to save a part of a few cores.

## Wrong guesses

- That an agent can count the fabric's nodes. Its membership has no other host, so the first build rested only in forwarders. The monitor's view now says that the fabric is large.
- That lanes would give `wire` full bundles and short waits at once. Bundles are full, at 8.7 packets a datagram, but the longest wait is 20 ms or more at every rate tried. The wait had never been measured before, and its cause
  was not found. The profile has `Depositor::review` and `Auditor::audit` beside the packet path, which makes the sweeps of a million votes the first thing to rule out.
- That the benchmarks still ran. Their stand-in hosts answered neither a `Query` nor a ping, so no packet arrived.

## Earlier builds

These runs predate the kernel path and the resets that need no lookup. [The manual](../docs/reference/performance.md) has those of commits 06d4328 (capacity at 250,000 and 50,000) and 8161285 (the rest).
At 250,000 the tail has since halved. The CPU of `many-hosts` no longer meets its aim, and the lab now finds late connections at capacity, with 0.2.0's nodes too.

### Many hosts

24 forwarders and 96 agents carry 200,000 connections through the loss of a site. The three programs ran in turn, and all nine runs held.
Today's lab drove today's nodes and 0.2.0's, and 0.2.0's lab drove `baseline`.

| | `baseline` | 0.2.0 | Now |
|---|---|---|---|
| `cost.product_cpu_s` | 415, 414, 410 | 428, 428, 431 | **211, 208, 214** |
| The forwarders' part | 148 to 153 | 159 to 160 | 88 to 90 |
| `fabric_delay_ms.p50` | 3.0 to 3.7 | 3.0 to 3.2 | 3.6 to 3.7 |
| `fabric_delay_ms.p999` | 34, 28, 61 | 31, 31, 49 | **16, 14, 16** |
| `bystander_delay_ms.p50` | 4.3 to 5.2 | 3.4 to 3.7 | 5.1 |
| `bystander_delay_ms.p999` | 17, 16, 26 | 23, 17, 23 | 12, 8, 13 |

The rests cost a bystander about 1.5 ms at the median. Of what is left, `sendmmsg` is 41% of an agent's time and 52% of a forwarder's, and going to sleep and waking 22% and 8%.

### Capacity

| Connections a core | `p999`, ms | Violations | Refused as busy | Busiest forwarder, share of its core |
|---|---|---|---|---|
| Bundled, 250,000, 0.2.0's nodes | 9.4 | 0 | 11,163 | 0.67 |
| Bundled, 250,000 | 39, 52 | 0 | 77,781 and 90,158 | 0.72 |
| Bundled, 400,000 | 5,374 | 903,735 | 5.3 million | 0.94 |
| One packet a datagram, 50,000 | 47, 78 | 0 | 88 and 131 | 0.59 to 0.63 |
| One packet a datagram, 100,000 | 3,162 | 64,006 | 70,930 | 0.94 |

No size that was tried holds. These runs predate resets that need no lookup. The host took 15 to 355 s from the cores during them; the run at 400,000 lost 239 s, and had `perf` attached.

**The misses.** Every home records every new connection, so at 400,000 a core is 93% busy before the loss: the kernel has 29%, the votes' writes and the rounds much of the rest, and no function over 4%.
After the loss, lookups for the lost connections come on top. Why moved packets wait longer than in 0.2.0 at the smaller sizes was not traced.
