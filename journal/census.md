# A census of mixed faults, and what it showed about the checker

**Problem.** The drills in `scenarios/` have one fault each. `tests/independent/run` mixes faults, but its judge gives a mix 15 s
of grace. It called 3 of one machine's 52 runs failures, while the drill's own checker called 8 broken. It then deleted
the records if its own judge was content. So nobody knew which mixes break a promise, or whether the checker was right about them.

**Method.** 43 behaviours were written with only the documented scenario keys: a forwarder's crash, a returning site, a flood, a split and so on.
Each ran alone, and all but the three returns also with a site loss before, during and after it. That is 163 scenarios. Each ran on four
kinds of topology, with about 2,400 open connections and 220 new a second. A run holds if it has no violation, no stray packet, no calm
refusal and no young connection lost. Two counts are ignored, because the checker's definitions make them certain: calm refusals by a
full table, and young connections reset in an outage of over 1 s.

Eight runs shared a machine of 8 cores, which was 90% busy. Each scenario ran once.

| Topology | Held on e178c9a | Held on b404562 (the last row: d28f44c) |
|---|--:|--:|
| Six sites, 40 ms links | 153 | 157 |
| Kestrel's links | 147 | 154 |
| 3 to 9 sites, 1 to 3 forwarders each | 141 | 150 |
| Loss of 0.2 to 2%, duplicates, jitter | 136 | 150 |
| All 652 | 577 | 611 |

The gain is the product's and the checker's together; they were not measured apart. Five of the mixes are now edges of
`tests/independent/run`, which fails, and keeps the record, when the drill says broken. Some of the five still fail.

| What still misses | Runs |
|---|--:|
| Every forwarder is killed. Alone, some connections or answers are late. Beside a dark site, everybody new is refused. If a site dies at that moment, over 1,000 are late | 14 of 16 |
| Three sites, one dark, and a second fault | 8 |
| A site dies in a 3\|3 split, and its silent clients are reset late | 3 |
| An agent's restart on the busy machine: late, and once 218 resets | 3 |
| Others, of 1 to 17 connections each | 13 |

**It caught a regression.** The first form of the agent's backstop refused a client whose SYN-ACK was merely lost. With 2% loss, no fault
and 24,000 connections, 8 of 48 seeds had a calm refusal. After the fix, none of the same 48 had.

## The checker was wrong in both directions

Each miss was read against the emulator's record. Where that was unclear, the tests' stand-in for a perfect fabric played the same load,
with up to 190,000 connections. Any charge against it is a fault of the checker or of the stand-in.

| Case | Was | Is |
|---|---|---|
| The router had no route, because the drill had killed every forwarder | In no note: 585 late in one run | Noted, until 100 ms after the restart: 5 late in that run |
| A resend was on its way when a fault struck | Only a first try could be lost so | Any try can |
| A byte waited behind a resend on a slowed link | The link's delay counted once | Twice for a client's byte, which crosses it twice |
| A SYN-ACK was lost, but had come later than a perfect fabric's | Not tied to its SYN | Costs the SYN that it answers |
| The fabric's challenge was lost | The fabric could have repeated it | Not in a SYN flood, when it may keep no state |
| A server's answer to a SYN on a tuple in use was lost | Noted for the tuple's last client: the stand-in was charged 23 times in one test | Noted for the new client |
| A probe's answer was lost during a long back-off | Dropped as a repeat of the last note | Kept |
| A connection hung | Excused if any earlier stall of it was | Only if the byte that is stuck is |

**Considered and left alone.**

- A lost challenge outside a flood. With full tables and 2% loss, 27 to 52 clients a run went unanswered. But the challenge was the
  fabric's own choice, and a perfect one refuses at once.
- A miss by 1 or 2 ms after a chain of losses, which the lab's own timers may have caused. A wider allowance only moves the edge.
- The emulated TCP sometimes resends a lost byte one timeout later than its note says, after a needless resend of the byte before it.
  The stand-in was charged once in 400,000 connections at 4% loss, and real drills at 2% in 6 of 112 runs of 24,000. The record cannot
  tell this from a drop in the fabric. It could, if a tag said which try its packet is.

## Wrong guesses

- Restarted agents took 300 to 700 ms to deliver, mostly with etcd down, so etcd was blamed. The same scenario
  held with two runs on a machine. On the busy one, a new process took up to 700 ms to write its first line.
- The first late connections of a run were all late by about 30 ms, which looked like a timer. They are merely the first to cross the limit.
