# What the soak left behind

[The soak](soak.md) had stray packets, left three holds, and never gave memory back. We ran it again with a gate that logged each stray beside
the tuple's last hold, and each hold that was left. That run had 12 strays and the same three holds.

## Strays: a stale route that never died

Short runs with four times as many faults had no stray at all. Strays began only after ten minutes, when the busiest NAT addresses ran out of ports and began again.
Each one that we read came early in a new connection. It went to the right host, but bore the id of the tuple's *last* hold there, which had ended ten minutes before.

1. A home misses a release, as when its site is cut off. Its audit should find that within 128 s.
2. But a tuple's turn was counted from the start of the process. In four sites no forwarder lived for 128 s, so some tuples' turns never came.
   Each new process copied those votes from another that was as young.
3. The tuple's next SYN found the vote, and so chose the same host. The vote kept its route. If the client's ACK came before the new route, it took the old one.

These packets were not at a wrong host, so the counter could have left them out. We did not do that: the gate drops them, and the cause is a real leak.

- Each process now begins its audit at a random turn.
- A vote loses its route when a new ISN comes more than 15 s after the last. Until then the hold must still exist. The admit brings the route again.

`long/reuse-after-release` shows the third step in 45 s: 32 strays before, and none after.

**What remains.** A home that misses a release, and then also the proposal and the route of that tuple's next connection, still has the old route.
If that client moves to its site, a packet goes to the old host, which stops it. We provoked that with nine in ten tuples reused after 23 to 33 s:

| Faults | Strays in 50,000 connections | At a host without the tuple |
|---|---|---|
| One site cut off for 4 s in every 6.5 | 2 | 0 |
| A link that loses 30%, a site's loss, lag, pauses of 2.5 s and constant route shifts | 32 | 23 |

The ingress could refuse a route whose ISN is far from the packet's number, and ask the host first. That needs the ISN in a home's answer, and so a new message. It was not built.

## Holds: the emulated client was wrong

We had guessed at clients that vanished late. But all three holds had seen both FINs, and the server's last 88 bytes were unacknowledged. The client's
last ACK had been lost. The server resent the data, and the emulated client, in TIME-WAIT, answered only FINs. So it looked vanished, and the gate rightly waited 300 s.
Linux acknowledges such a segment, as `Agreement.ResentDataIsAcknowledgedAfterTheClose` shows. The emulated client now does too.

## Memory: three causes

A forwarder of the last sites had about 16 MiB of its own pages at the end, as much as under load.

| Cause | Fix |
|---|---|
| The first SYN flood touched up to 6 MiB of address-proof tables. | They are freed a minute after the last challenge. |
| The maps and timers of pending work stayed as large as in the worst burst. | They are freed when such a burst is over. |
| glibc returns only the top of its heap. | Every 20 s a node looks, and trims if a third of the heap has newly become free. |

A trim at every look would be simpler, but it can take milliseconds on the packet thread.

## The soak again

Three runs of 30 minutes. The last two had the fixes for strays and memory, but not yet the emulated client's. Two runs shared each 8-core machine.

| | Before | After, seed 1 | After, seed 2 |
|---|---|---|---|
| Stray packets | 12 | 0 | 0 |
| Own pages of four long-lived forwarders at the end, MiB | 15.1 to 16.8 | 7.9 to 9.8 | 7.9 to 9.8 |
| Holds left | 3 | 0 | 3 |
| Late, unanswered | 0, 1 | 2, 3 | 2, 2 |
| Refused in a calm | 0 | 0 | 6 |

The memory range is that of both runs together. We have no reading from before the load, so we do not know how near that is to the base.
**None of the three held.** The missed deadlines and the six refusals were not traced.
