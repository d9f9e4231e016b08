# Lossy links, by the receiver's report

This supersedes lossy-path.md, and the soundings of narrow-and-slow-links.md.

**Problem.** A link that lost 40% was worse than a dead one: it was never silent for 200 ms, so it stayed in use. Nothing measured a path's loss.
Two more faults had the same root, that each symptom had a check of its own:

- Each monitor sent every other site a full-size datagram every 50 ms. At 8,900 bytes, that is all of the growth of liveness traffic from 1.4 to 141 MB in `capacity.toml`.
- On 16 machines, each forwarder had 20 to 40 broken paths in a calm. The answer to one check went through three arbitrary relays. Each hop pinged, the pongs had no heartbeat to ride on, and so six more paths seemed broken and were checked in turn.

## The bound

To tell 6% from 1% takes 100 to 200 datagrams, and a thin path carries 20 a second. So no passive scheme can decide within a second, and probes on every path all the time are out of the question at 1,200 forwarders.
Probes therefore begin with the first loss. The floor is then a round trip for the report of that loss, and two for a relay to be asked and to try its own hop, beside 100 to 200 ms of probes for each of the two trials.

The test is Wald's, with 3% tolerated and bounds of -3 and +5 datagrams. By calculation, it takes a path that loses 6% for sound once in 100 trials, and one that loses 1% for lossy once in 10,000. The next loss begins another trial.

## Options

| Option | Verdict |
|---|---|
| Counts in every header | They take 4 bytes from every packet's room, to say that nothing is wrong. The pong says that already. |
| Go round by any relay, as for a broken path | It doubles the traffic exactly when the cause is congestion or the receiver. |
| The receiver names the senders that it hears well | A second of heartbeats shows no loss in 29% of cases at 6%. |
| Probe each way from end to end | Its cost grows with senders times relays. |
| **Try each hop, and ask the relay** | Chosen. All senders ask the same relays about one peer, so few paths into it are on trial. |

The report replaced `Reach`, `MtuProbe` with its chain of relays, the monitors' soundings, the periodic checks of sizes, and two counters of gaps. Pings and pongs still find a broken path, since no report comes over one. The code has grown, not shrunk: the trial is new.

## What went wrong on the way

| Seen | Cause | Fix |
|---|---|---|
| A way round was dropped now and then. | A heartbeat's ping took the turn of a packet's, and its pong had no ride. | A pong goes alone if the one before found no ride. |
| A link that lost 80% was used again for 200 ms. | Eight long questions had been lost by chance, and "narrow" erased "lossy". | The short ones must be answered in a row. |
| A site kept its route lowered after congestion everywhere had ended. | The others' 10 s ran out first, so it seemed the only lossy one. | Only a path that has been left is held. Other verdicts go stale after 1.5 s. |
| A loss of 40% was measured as 6%. | The rate included the time before the fault, and datagrams that were sent twice. | Neither counts. |
| `OverloadTest.AStallOfEveryForwarder...` recovered too late. | No heartbeat's ping counted unless its peer had just been heard, which after a stall nobody has. | That holds only for relays and far hosts. The test is near its limit either way, since each home refreshes its table after a pause. |

## Results

From the fault to the last lost packet, on the stage of `LossyLinks.*`, with 60 seeds at each of 6, 10, 40 and 80%. The first figure is the highest median. No run had a reset, or went back to the lossy path in its 13 s.

| Round trip between sites | A whole link | One path between sites | One path in a site |
|---|--:|--:|--:|
| 30 ms | 0.4 s, at worst 0.7 | 0.4 s, at worst 0.8 | 0.3 s, at worst 0.7 |
| 100 ms | 0.7 s, at worst 0.9 | 0.6 s, at worst 1.0 | 0.4 s, at worst 1.1 |
| 200 ms | 1.0 s, at worst 1.5 | 0.9 s, at worst 1.5 | 0.4 s, at worst 0.8 |

| | Before | After |
|---|--:|--:|
| Connections over 1 s late with one link at 40%, one drill each | 11 | 0 |
| `liveness_bytes` in `capacity.toml --scale 0.002`, three runs each | 139 to 140 MB | 2.4 to 2.5 MB |
| The product's core-seconds in those runs, of which two of each were short of cores | 79 to 97 | 84 to 87 |

**Left.** The hop to a whole link's relay is not itself gone round if it is lossy too. A node with hundreds of lossy paths of its own finds five a second.

## The first wait is 5 s

With 10 s, 6 of 2,500 fresh simulated runs ended in `no recovery`: a site whose links had mended was still a last resort when the simulator's 10 s ran out. That also hid those runs' later checks.
The wait only spaces the trials. What prevents flapping is that a path must pass one, on probes alone, before players use it again. So the first wait is now 5 s, and all six recover. Relapses still double it.

A test with one more relapse then showed a second cause. A new trial kept the score from before the wait, so two losses that were reported late condemned a mended path again. It now begins afresh.
