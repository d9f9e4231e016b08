# Twelve times capacity

## The problem

Six forwarders shared one core, which opens about 50,000 connections a second, and were offered 640,000 a second for 5 s. Version 0.2.0 opened 33,000 in the first second, and then
130 to 2,400 a second. It left 2.5 million attempts unanswered, delayed open connections by up to 9 s, and was still refusing 5 s after the burst.

Lateness made work in four ways. A round that was 50 ms late was run again by its ingress. Late handshakes looked like a flood, and each challenge drew a RST and another SYN. Every attempt
cost a full opening, kept until its deadline. And a forwarder whose inbox was long lowered its route, and sent its players to the next.

## The rule

An opening starts only while the forwarder keeps up, and its rounds are at most 100 ms ahead of their answers. The others wait in a line that is as long as it can serve in 425 ms. Past that they are
turned away before anything is allocated. Nothing is asked again until it is twice as late as the answers that are arriving.

| Option for the window | Outcome |
|---|---|
| A fixed number of rounds | Not built. 1,024 is 4,500 a second on Kestrel's links, and 4,096 is half a second of a shared core. |
| As many as were answered lately | Not built. It takes seconds to grow on long links, which is when a site's players all come at once. |
| **A time: how far starts may run ahead of answers** | Chosen. It needs no rate, and 1,024 may always run, so a stall does not shut it. |
| Longer time-outs when answers are late | Rejected. Slow rounds are how a site learns that its table messages lag, so the timers stay, and only the resending waits. |

## Steps

Admissions are for each second of the burst, in thousands. Each row is one run, on a machine whose other cores were busy, so the core's speed varied twofold.

| | Admissions | Unanswered | Worst delay of open connections |
|---|---|--:|--:|
| 0.2.0 | 33, 0.1, 0.4, 0.3, 2.4 | 2,538,190 | 8,987 ms |
| No challenge; the line; every first SYN deferred | 72, 30, 13, 14, 15 | 0 | 137 ms |
| With the window, on a slower core | 61, 20, 0.4, 0.5, 0.5 | 776,023 | 7,887 ms |
| Real clients refused at once; cheaper refusals | 75, 52, 60, 49, 52 | 0 | 80 ms |
| The same, twice more | 52, 47, 56, 51, 47; 47, 33, 33, 27, 34 | 0 | 97; 86 ms |
| With short turns for the inbox, on a far busier machine | 45, 17, 25, 24, 16; 25, 26, 24, 25, 21 | 0 | 158; 213 ms |

So the worst second had 65, 84, 59, 37 and 80% of the best, against an aim of 80%. None of these runs had a quiet machine. The first second is the best even when nothing goes wrong, since its connections have yet to close.

Four later runs, with the machine's load average between 35 and 90, gave 37, 45, 44, 42, 43; 66, 52, 49, 55, 57; 53, 32, 33, 41, 44; and 62, 43, 49, 47, 52. That is 82, 74, 61 and 70%, so the aim is still
missed. No open connection lost anything or waited over 169 ms, every attempt was answered, and the last refusal came within a second of the burst's end. In the one run that we traced, 290,000
real SYNs were deferred in the first second, before any had proved real, and their repeats made the second second's packets a third more.

## Wrong guesses

- "One rule will do for floods and overloads: defer every first SYN." It doubles the packets. In the third row, turning clients away took the whole core: 28% was one cache miss in the table of first
  tries, and 19% the log of refusals. That table is now prefetched, the log keeps 1,000 busy refusals a second, and deferring stops after 4,000 while most admitted SYNs prove real.
- Whether they prove real was first judged by first SYNs alone. Repeats then took all the turns, the estimate went stale, and deferring came back every second.
- An [earlier finding](overload.md#refusing-early-made-it-worse) was that refused players come back at once, so waiting is cheaper. It was right about the cost, but a refusal that allocates nothing is cheap enough:
  the same test, with reconnecting players, passes.
- "The window protects every home." A quorum does without its slowest, which then serves others' rounds at their pace. In the test rig its own players waited 264 ms. Slowing the copies
  whenever a client waits changed nothing.
- "So let it drop proposals once its players have waited 80 ms." That made 138 ms in the rig, but was a new loop: on a shared core all homes drop them at once. In three of four pairs of drills
  run side by side it admitted a third fewer. Now its inbox merely gets its shortest turn, which makes 89 ms.
- After a rest the window measured from its last answer, long ago, and held a surge to 1,024 rounds for a round trip.

## Not done

If refusals alone need more than the core, open connections still suffer: the socket is one queue.
