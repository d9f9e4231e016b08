# Late connections: the timer moves into the hold

## The problem

On Kestrel's links 9 to 26 moved connections in 10,000 were over 1 s late, and the target is 3. [The shut window](loss-probes.md) cures most of them, but the agent followed only 16,384 young clients and guarded 1,024.
One of Kestrel's hosts has about 40,000 and needs 4,000. Lifting the limits was no answer: the list was a B-tree, scanned ten times a second, and at its old limit it already took 15% of an agent's time (850 of 5,832 samples in Kestrel's mix).

The floor is not zero. A probe that leaves before the host can know of the loss cannot be stopped, and a fabric that only steers packets has about 4 in 10,000.

## The design

The timeout is needed only in a gap, so nothing is scanned. The hold keeps the handshake's two parts and counts the server's acknowledgements, as the kernel's copy does too. A gap replays Linux's formula on those.

| Place for those 8 bytes | |
|---|---|
| An array beside the holds | 16 bytes more for a connection, and a second cache miss for each packet |
| A larger hold | A new table format |
| **The two numbers of an attempt, which an open connection does not use** | Chosen. 0.4.0 leaves the ISN in the first, which thus means "no timer". A restart keeps the timers, so the handover carries nothing. |

## What each change gains

A drill has too few late connections to compare rules by. So `tests/lab/young_moves_test.cc` plays the drill's TCP through a real gate in virtual time. Each figure is the late connections of ten hosts, two in each surviving site, which stand for about 200,000 moved.
Each row includes those above it.

| Router, ms | 100 to 200 | 200 to 300 | 400 to 500 | 650 to 750 | 100 to 750 | Questions, first column |
|---|--:|--:|--:|--:|--:|--:|
| No guards | 259 | 453 | 959 | 5,413 | 1,779 | 0 |
| 0.4.0's rules, with no limits | 77 | 100 | 397 | 4,970 | 1,330 | 143,000 |
| Three holes mended | 61 | 52 | 313 | 4,906 | 1,270 | 143,000 |
| Shut without an answer, 100 ms before the earliest timeout | 20 | 25 | 217 | 4,541 | 1,333 | 143,000 |
| Ask every 150 ms once the way is back | 20 | 25 | 219 | 4,523 | 1,380 | 64,000 |

The three holes were found in the traces of the late connections, and were not measured apart.

- Behind a shut window, Linux gives a bare ACK the oldest unacknowledged number. The agent took that for a client that had lost nothing, and opened the window.
- A client whose handshake's last ACK fell into the gap had no timer, and no guard.
- A client that sent an ACK by its new site before the old one was suspected was no longer among the old site's clients.

Shutting without an answer is what 0.4.0 gave up, because it harms a client whose way is still cut. Now another client of the same site must have come by a new way first, and the hold records the shut window for the next agent.
It costs a little where routers converge at widely different times: see the last column but one.

In the drill, `experiments/young_moves.toml --scale 0.004` on four cores moves 86,000. It had 122 late before, and 0 and 7 with two seeds after.

## What did not work

| Trial | Late, in the five columns | |
|---|---|---|
| Shut before the earliest probe, at two handshakes, without the first hole mended | 126, 246, 513, 4,692, 1,569 | Worse than waiting. We had expected the best figures from it, and its traces showed the hole. |
| The same with it mended | 14, 25, 204, 4,541, 1,431 | 57% more packets |
| Shut 200 ms before the timeout | 13, 23, 200, 4,541, 1,375 | 22% more packets. We chose 150 ms. |
| Ask every 400 ms | 20, 27, 217, 4,522, 1,506 | It leaves a slow prefix unheard for too long. |
| Guard from a timeout of 520 ms, in place of 460 | 20, 25, 219, 4,517, 1,216 | No loss here, but two such timeouts pass the second. We chose 480 ms. |

## What is left

Most of the rest lost two segments in the gap, such as a last write and the FIN. Their probe leaves at two handshakes, and a timeout behind a shut window resends only the first. Behind a router of 750 ms the first timeout itself is lost, and no guard helps.
