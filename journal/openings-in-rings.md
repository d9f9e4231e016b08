# Openings in rings

**Problem.** The ingress, the runner and the collector took 8 µs for each new connection. Their messages and memory accesses need 0.7, and the target was 3. The profile was flat, and nearly all of it was cache misses.

The figures are nanoseconds a connection, by symbol, from one profile each of six forwarders that only open and close connections. The machine's speed drifted by over a tenth between runs, so no total shows these gains.

| Change | Symbols | Before | After |
|---|---|--:|--:|
| Only the earliest of 32 neighbouring timers enters the heap | The ticks of openings and rounds | 750 | About 100 |
| Collections lie in a ring, and an offered packet is prefetched and sent at the batch's end | The collector's, and the sending of `Admit` | 980 | About 450 |
| An index uses the hash that the key has | Abseil's hash | 116 | 0 |
| A peer is found by one load | `Addresses::find`, now inline | 720 | Not seen |
| Equal shard configurations are kept once | `expect_vote` | 435 to 519 | 210 to 267 |
| Collections are prefetched | `find_or_begin` | 280 | 160 |
| The dispatcher writes its order in place | `emplace_back` | 365 | Not seen, but `Hasher::key` rose by 200 |

`Hasher::spot` is meant to remove that last wait, and was not measured. The three parts' own symbols fell from 5.7 µs to 4.6 with the first four changes, at 45,000 connections a second.
With all changes, and the new ledger, they take 3.1 to 3.4 at 63,000. That leaves out the decoding of their messages, so **the target is missed**, and they are about five times the roofline.

**Wrong guesses.**

- Clearing the heap when no item was left lost the next timers of the last group. The engine's tests showed it; the test against a plain model had not.
- Stale timers had counted toward the 1,024 steps of a run. Without them a storm's lookups took longer turns, and kept new players out in `QuietFlows`. A run now has 512.

**Not done.** No message was removed. The choice of a host takes 450 ns, mostly in two Maglev tables, and more with many lanes. A data packet's parsing, look-up and steering take about 125 ns, without its MAC and the kernel, and were not changed.
Nor was the route cache, whose sweep is under 1% of a forwarder's time. The kernel now takes 31% in Kestrel's mix, and no other symbol 4%.
