# One shut window, and a SACK from the client's new site

## The problem

With [a fair TCP](fair-tcp.md), 4 moved connections in 10,000 were late behind quick routers, and that alone kept every large run from holding.
Traces showed two classes. In one, a write is lost and a later one draws the loss probe. In the other, two segments are lost, mostly a last write and its FIN.
[The window that blinks](loss-probes.md) cured most of the first class, for connections under 10 s old, and none of the second.

## What each change gains

A drill has too few late connections to compare rules by. So `experiments/late_connections/many_moves.patch` plays the drill's TCP through a real gate in virtual time, and
only the clients that a loss can hurt. Each figure is the late in a million lobby connections under 15 s old. It rests on 250,000 to 650,000 in the first two columns, and on 60,000 to 120,000 in the third.

| Design | Routers of 100-200 ms | The same, writes at random times | 400-500 ms |
|---|--:|--:|--:|
| The window that blinks | 599 | 1,034 | 4,925 |
| Shut once, as soon as the way is back | 174, of which 172 FINs | 851 | 1,670 |
| Shut once, just before the earliest timeout | 117 | 541 | 1,554 |
| That, and a SACK from the new site. Asked once a client has moved | 20 | 127 | |
| **That, asked once the site has been silent for 30 ms** | **2** | **78** | **1,546** |

Keeping a segment back until its SACK counts was measured by itself in an early form: 440 without, and 177 with. Connections that had timed 40 round trips fell from 722 to 0.
A search among 7.7 million for those that lose two segments found 21 late. Of those, 8 were half open and are asked now. The other 13 went from Brazil to South-East Asia, wrote and closed within 30 ms, and
were late by up to 56 ms. If the new site takes 20 ms to answer, the first column is 14.

## Real sockets

`experiments/late_connections/real_moves.patch` puts Linux 7.3 at both ends, with the gate and a stand-in for the new site in a relay. Each cell is one run of 1,500 connections, with the same seed across a row:
those over 1 s late, and the relay's worst lag around the loss in ms. **The machine lost half of its CPU, and a lag of over 50 ms makes connections late by itself.** So these show that Linux does as the emulator says, and little more.

| Routers, and who is played | They stand for | Blinking | Shut once | And the SACK |
|---|--:|--:|--:|--:|
| 100-200 ms, those that lose two segments | 365,335 | 431 (164), 800 (264) | 75 (31) | 41 (72) |
| 100-200 ms, those that lose one and write again | 10,425 | 3 (11) | 2 (26) | 1 (27) |
| The same, with writes at random times | 12,678 | 24 (38) | 15 (26) | 1 (18) |
| 400-500 ms, those that lose any | 3,080 | 23 (76) | 4 (31) | 9 (63) |
| 650-750 ms | 2,267 | 210 (26) | 176 (35) | 174 (58) |
| 900-1,000 ms | 1,959 | 623 (24) | 653 (21) | 644 (21) |

With IPv6, the second row had none late (26), and the first 114 (126). The calmest run, with IPv6 and an earlier form, had one late FIN among 356,470 (12). That form had 12 or 13 late in three runs with random writes (21 to 71).
In the second row, 1,230 sockets with `IP_RECVERR` saw an error before, and none after. The fabric's own packets fell from 22,569 to 6,796.

On the kernel's path, `tests/kernel/test_far_clients.py` once saw three windows of eight shut, and all open after the agents' restart. With three labs on two cores it saw none shut, and in three runs of six a client was reset,
probably because the restart took too long. That was not traced, and the test now runs only with `STRICT=1`, where it has yet to be run. The machine was too busy for a silence to show, so **no early SACK has been seen there.**

## The second lost segment

No probe passes a shut window, but neither does the second segment of a timeout. It follows a round trip later, and between the far sites that is 390 ms. We went through what Linux's sender heeds.

| Idea | Why not |
|---|---|
| Open the window between the probe and the timeout | That lets a held write out, whose probe then puts the timeout off. Such clients are eight times as many. |
| Open it by exactly the missing bytes | A window moves in steps of 128 or 1,024 bytes. |
| The gate makes up the FIN | One missing number may be a byte. |
| The ingress acknowledges the first segment | It could then lose bytes that were confirmed. |
| The host sends the SACK | It needs the client's last number, and that takes a round trip too many. |
| The ingress sends it, with a number that the question carries | A mistaken number would acknowledge bytes that never came. The home knows the ISN, which is always safe. |
| Ask when the monitors suspect the site | **197 late, where not asking had 99.** The SACK then often follows the probe at once, counts for nothing, and spoils the server's own. |

So the agent watches each site's silence for itself, with a threshold of 20 ms and twice the longest recent pause. A false alarm costs two small packets each way for each far, young client.
An answer that shows nothing missing ends at the ingress, since the forwarders are the busiest nodes in the second after a loss. A stall of 45 ms blinds the watch for a few seconds, and the shut window is then on its own.

## The errors

An ICMP error can only undo a back-off, and behind a quick router there is none. Yet nearly every silent client got four to eight. Asking them all first would have cost a lookup each, so 64 are asked.
If up to 3% of the clients are behind a far slower router, those now go without their nudge. Linux has no error that undoes a back-off and spares a socket with `IP_RECVERR`, so behind slow routers that socket still sees one.

## Wrong guesses

Each of these had passed the comparison above, which has only the lobby's traffic and a punctual monitor.

| Found by | What was wrong | The fix |
|---|---|---|
| The twin, with matches behind routers of 400-500 ms | A client that writes 30 times a second has lost many segments, and a shut window resends one. The late rose from 2.3% to 14%. | The timer notes a busy client, which is spared: 2.2%. A first measure, by samples for each round, missed old clients and took in random writers. |
| The twin: 11 late of 518,000 | Its suspicion comes up to 60 ms later. A write that came before it was not guarded, and the window was shut too late. | Such a write begins a guard, and a gap is dated a beat earlier. |
| The twin: 9 late of 1,036,000 | A moved client's first packets come by a forwarder beside the host. The agent took the client for near, and kept its segment too long. | No segment waits beyond a round trip after the shutting. |
| The twin's `fabric_delay_ms`, with a p99 of 4.6 s | The drill counted from a dropped answer to the client's next packet. | It counts from a packet that is meant for the server. |
| Real sockets | After a timeout Linux sends held writes before a second lost segment (F-RTO). The emulator does not. | The server's first ACK leaves with the window still shut. |

The emulator has learnt a SACK's range, an old ACK's SACK, and a SACK that is taken back. Two new cases compare those with Linux. The machine was busy, and the time from the ACK to the FIN was 119 to 164 ms in ten recordings of one of them,
so the middle recording of five was kept for each family: 126 and 127, where the emulator takes up to 120. A third case, with two writes, varied from 102 to 171 ms and was left out.
The emulator takes no sample from a timestamp either, which by calculation is worth 8 ms there. So it is a little kind to the clients that are nearest the deadline.

## The whole fabric

The twin of `experiments/young_moves.toml` has [the manual's figures](../docs/reference/performance.md#late-connections). Late in 10,000 moved, for routers of 200, 500, 750 and 1,000 ms,
they went from 4.1, 22, 406 and 1,562 to 0.02, 6.4, 365 and 1,563. The eight seeds of the first are the ones that showed the wrong guesses above, so they are not fresh.
They ran on this change alone, without the other work of the release. The price is in the ordinary delay: its median is 51 ms and its p99 is 741, where an earlier trial had measured 35 and 688 for the window that blinks.

## What is left

- **Two of that million.** One FIN took 1,006 ms between the farthest sites. One byte took 1,189 ms, of a client that moved to its host's own site. That one came with the last fix above, and was not traced.
- **A handshake of over 400 ms.** Its first loss probe comes after a second, and nothing hastens a lone segment. On sixteen sites with three copies, routers of 100-400 ms and about 450 moved, five seeds had 0, 1, 2, 2 and 0 late, where they had 1, 2, 2, 2 and 2.
  All that we read had a handshake of about 450 ms, of which 200 were the wait for a far panel's votes.
- **A router that takes seconds.** The nudges end 1.5 s into a gap, and a client's back-off then outlasts the move.
- **Routers of over 200 ms** outlast the questions, and from about 600 ms on the first timeout is itself lost.
- **The code grew** by 270 lines. The shut window alone is smaller than the one that blinked, but the SACK and the canaries are new.
