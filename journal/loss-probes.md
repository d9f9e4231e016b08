# Why young connections are late on long links

## The problem

In every run on Kestrel's links, one or two moved connections in 1,000 were over 1 s late, with forwarders half idle. We had blamed the first timeout: Linux makes it
three times the handshake, and the handshake includes our wait for votes. That was a guess, and it was wrong by itself. The longest handshake from the lost site is 290 ms, and three of those fit in the second.

## One connection, packet by packet

Its handshake took 235 ms, so its timeout is 705 ms. Times are from the site's loss.

| ms | |
|---|---|
| 116 | It writes. The router still sends that to the dead site. |
| 749 | It writes again. This arrives, and the server answers with a SACK. |
| 824 | The timer fires, and Linux sends a tail loss probe. That repeats the *newest* segment, and starts the timer again. |
| 951 | The SACK comes. It is for a segment that was repeated under a round trip ago, so Linux learns nothing from it. |
| 1,530 | The second timeout. Only now is the lost segment sent again. |

We traced 25 late connections. All had a second segment outstanding when the timer fired, and most followed this pattern. The lab's timeout has since been made to fall as slowly as Linux's, which doubled the counts. It needs a young connection, since the timeout falls with each round trip.

## How much is ours

`experiments/young_moves.toml` at `--scale 0.002` moves 43,000 connections. `experiments/perfect_fabric` plays it through the tests' stand-in, which has no votes and no delay.
The product ran it with 14 forwarders and 12 hosts. Each cell has three seeds: connections over 1 s late, excused or not, and the worst delay.

| Clients | A perfect fabric | The product |
|---|---|---|
| With Linux's probe | 17, 16, 19; 1,623 ms | 55, 46, 49; 1,754 ms |
| `loss_probe = false`: the same first timeout, and then a plain resend | 0, 0, 0; 892 ms | 0, 0, 0; 963 ms |

So a third of these misses would happen behind any balancer that only steers packets. The rest are ours: two timeouts are six handshakes, which pass the second from 167 ms on, and our votes put more connections above that.

## Options

The second was built and dropped, and a form of the third is now in the product: see below. The times in this table are calculated.

| Option | Why not |
|---|---|
| A nudge | An ICMP error undoes a back-off, and a probe is none. The traces show the errors arrive and do nothing. |
| The gate holds the SACK back until Linux would believe it | The lost segment then comes after four handshakes and the new way: in time only for handshakes under 235 ms, which is about half of the cases. The gate must also guess the client's timer. |
| The agent closes the client's window, so that the probe repeats the lost segment | It stalls every young connection that moved, hundreds for each one saved, and forges the server's word. |
| The ingress forges the SACK at once | It does not know what the server has, and a wrong SACK loses bytes. |
| Quorums of three sites in six | From the lost site, the third grant comes only 2 to 61 ms before the fourth. |
| The gate answers the SYN before the votes are in | That is a SYN proxy. It must shift every sequence number, and resets an open client when the round fails. |
| A first vote in two sites only, with a leader for each shard | It would remove nearly all of the wait. But a new leader must then read all five other sites, so a second failure refuses a third of new connections for minutes. |

## A failed attempt: holding the SACK back

Linux believes the SACK for its probe only if that comes no sooner after the probe than its shortest round trip so far. For a connection that has not yet written, that is the handshake.

The prototype's gate kept a young, moved client's first segment behind a hole from the server, so that no SACK left and nothing was forged. When the probe's copy came, it waited
for as long as the votes had taken, corrected for the new way and plus 10 ms, and then delivered the segment. Any other segment with data ended the wait.

Its first form held every such segment. With Linux, that took a client whose SACK would have beaten the probe from 637 to 1,265 ms.
So the second form let a segment pass if its SACK would arrive within 2.75 handshakes of the old forwarder's last sign of life. The table is of that form.
Each figure is one run, on three cores of a busy machine, so the counts vary widely.

| | Without | With |
|---|---|---|
| Linux, `test_known_issue_a_young_far_connection_is_under_a_second_late`: added delay in ms | 1,273, 1,280, 1,296, 1,299, 1,303 | 856, 857, 867, 890, **1,651** |
| Linux, six sites 80 ms apart, clients 140 ms away. About 100 write as their site is lost, and again 300 to 900 ms later: those over 1 s late | 7, 10, 22 | 26, 30, 36 |
| The same, holding only for handshakes of up to 235 ms | | 4, 31, 43 |
| The lab's TCP, [every forwarder killed](restarts-together.md), holding for handshakes of up to 260 ms: drills that failed | 5 of 16 | 2 of 16 |

It works as calculated for a handshake of 221 ms: the lost byte arrived after 1.00 to 1.07 s, where it had taken 1.43 to 1.50 s. It was not kept, for three reasons.

- **Four handshakes is its best.** With the far clients above a handshake takes about 260 ms by calculation, so a client that is held is late all the same. The runs show no gain there, and suggest harm.
- **It guesses the client's timer.** The gate does not know when the lost segment left. To hold a SACK that would have been in time makes a punctual client wait for its probe.
- **It guesses the new round trip.** In one failed drill the SACK came 137 ms after the probe, and had to take 171. In the other, the segment was not held at all. The run of 1,651 ms was not traced.

It was not run beside the perfect fabric, nor through the other tests. Of the options, only those that shorten the handshake could still help the far clients without a guess.

## A failed attempt: no SACK

A client that was offered no SACK sends no probe. We tried it with `net.ipv4.tcp_sack=0` on the game hosts: the first table below has the figures. It cures the quiet clients, and makes busy ones twice as late as the promise allows.

## The fix: a shut window that blinks

Found by a model-labelled review of 0.3.0, as a broken promise. Linux repeats no segment beyond a shut window, except the oldest. Its probe then fails without starting the timer again, and the first timeout resends what was lost.
The objection above was the stall. So the window is opened for an instant every 50 ms, and a client that shows it has lost nothing has it back at once. [The manual](../docs/internals/tcp.md#young-far-clients) has the rules.

Linux at both ends, with a handshake of about 220 ms. Of 24 quiet clients, each writes as its site is lost and again 35 to 840 ms later. Eight busy ones write 30 times a second.
Each figure is one run on three cores of a busy machine: the quiet ones over 1 s late, and the busy ones' worst delay in ms.

| Gap | Before | No SACK | Shut window |
|---|---|---|---|
| 300 ms | 10, 9; 521, 522 | 0; 2,088 | 3, 4; 522, 525 |
| 500 ms | 14; 722 | | 5; 724 |
| 700 ms | 14, 19; 1,063, 1,160 | 5; 1,935 | 19; 1,133 |

| Late connections, and the worst delay in ms | Before | After |
|---|---|---|
| Linux, `test_a_young_far_connection_is_under_a_second_late` | 1,273 to 1,303 | 615 |
| The lab's TCP: sites 80 ms apart, clients 140 ms away, a router of 200 ms, about 780 moved | 13; 1,610 | 0, 1; 967, 1,087 |
| The same on Kestrel's links | 15; 1,858 | 10; 1,056 |
| Every forwarder killed for 100 ms, with 1,500 new connections a second | 11; 1,257 | 0, 0, 0; 825, 740, 677 |

The perfect stand-in, which only steers packets, has 1, 1 and 2 late connections in the second row's scenario (1,291 ms), and 15, 16 and 7 in the third's (1,783 ms).
Some runs of the last columns are of a form that did not yet repeat its last packet. Without that, links that reorder left half of the windows open.
The lab's TCP has learnt the shut window from Linux's: `AShutWindowStopsTheProbeAndItsTimeoutHeedsNoError` plays both. The simulator's ignores windows.

**Cost.** In a gap, a young, far client gets four small packets every 50 ms, and its writes wait up to 50 ms. Its answers need a lookup, and in a split they show it to be cut off, as a write would.
A timeout that finds the window shut resends one segment, so a second lost one comes a round trip later.

## Shutting it only once the client is heard

That first form shut the window as soon as the gap was noticed. A model-labelled tester found five kinds of connection that it made worse, all with Linux at both ends.
Now the agent waits for the client's answer to show that its way is back and that it has lost bytes. It opens the window again before the earliest timeout that can follow a lost probe.
The figures are added delays in ms, and those of the last column are of one run each. The causes were read from the code and the timings.

| Case | Cause | No shut window | First form | Now |
|---|---|---|---|---|
| Two early writes, a handshake of 182 ms, a router of 750 ms | With the probe stopped, the timeout at three handshakes is lost. The next comes at six, where it came at five. | 963 to 996 | **1,075 to 1,131** | 964 to 994 |
| The agent is killed in the gap, and an idle client writes 11 s later | Nobody opens its window. | 0 | **1,119** | 0 |
| The handshake's last ACK is 200 ms late, RTT 50 ms | The agent reckons too long a timeout, so a real one finds the window shut. | 590 to 1,011 | **1,011 to 1,087** | 626 to 996 |
| The same, RTT 120 ms | | 950 to 981 | **Up to 1,669** | **1,020 to 1,084** |
| No SACK, RTT 240 ms, a router of 300 ms | There is no probe to stop, and the timeout resends only one segment. | 884 to 933 | **1,069 to 1,104** | **1,099 to 1,137** |
| Idle clients whose site is cut off for 2 s | The ingress takes their answers for a client that keeps sending. | They go on | **Reset** | Not run: it asks as before |

Tests of the first two: `YoungClientsTest.OneThatIsNotHeardIsAskedAndKeepsItsWindow` and `AnAgentsCrashLeavesNoIdleOnesWindowShut`. We found no packet that brings the second timeout forward, short of a forged SACK.

To choose, 60 Linux clients connected 0.6 s before their site was lost, with sites 30 ms apart. Fifty wrote twice, first within 280 ms of the loss and again 30 to 700 ms later. Five wrote once, and five 30 times a second.
A handshake took the RTT and up to about 50 ms more. Each figure is one run, beside up to two others on two busy cores: those over 1 s late with no shut window, with the first form, and now.

| Router | RTT 110 ms | 150 ms | 190 ms | 230 ms | All 240 |
|---|---|---|---|---|---|
| 300 ms | 0, 0, 0 | 13, 8, 1 | 20, 0, 1 | 22, 6, 3 | 55, 14, 5 |
| 500 ms | 0, 1, 0 | 22, 9, 8 | 37, 2, 7 | 34, 0, 3 | 93, 12, 18 |
| 750 ms | 3, 11, 2 | 34, 21, 12 | 48, 41, 47 | 48, 40, 33 | 133, 113, 94 |

That is 281, 139 and 117 of 720, so the shut window stays.

The last three rows of the table before were its cost, and have been cured since:

| Case | Fix | Now | Test |
|---|---|---|---|
| No SACK | A SYN-ACK that leaves SACK out ends the watch. | 909 ms | `test_a_shut_window_makes_no_client_without_sack_late` |
| A delayed ACK, RTT 120 ms | No window is shut if the timeout is reckoned at over a second. It is then either late by itself, or reckoned wrongly. | 976 ms | `test_a_shut_window_makes_no_client_with_a_delayed_ack_late` |
| Idle in a split | An ingress with no quorum ignores an ACK that reports one duplicate byte. | They go on | `test_a_split_resets_no_idle_young_far_client` |

The second has a cost: a client whose handshake really took over 333 ms is late either way, and may now wait for its second timeout. A delayed ACK after an RTT of under about 100 ms is still reckoned wrongly.
The two delays are of one run each, and too near the second for a busy machine. So their tests demand that the agent sends those clients nothing. In six more runs the worst were 993 and 1,024 ms.

## Still open

- **A slower router, or two early writes.** A probe that leaves before the client's answer has come is not stopped.
  Test: `test_known_issue_a_young_far_connection_behind_a_slower_router_is_in_time`.
- **A handshake of over about 300 ms,** as on Kestrel's longest links. One timeout is then the whole second.
- A connection that has been silent for over 10 s since its handshake has the same long timeout, and is not followed.

The lab's clients keep the probe by default, because real ones have it, and these misses count as violations.
