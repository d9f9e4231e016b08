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
