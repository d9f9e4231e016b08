# Even splits

## The problem

The independent check's drill 48611009 had a site with lagging table messages, and then a 3|3 partition. 17 connections
with a whole path were reset, and 10 active ones across the split were reset late or never. The drill's checker passed
them: it allowed any reset, and any wait, in a long cut.

So the checks came first. With its new rules and the old product, that drill counts 24 broken, 6 late and 14 blackholed
connections. The simulator's new kind `cut` failed 228 of 1,000 seeds.

## Causes

| Cause | Change |
|---|---|
| The lagging site stayed a last resort for a second after the split, so its players stayed across it. | That reason lapses when no side has a quorum. |
| A stranded client was reset wherever it had gone since. Only a site that had lowered its own route asked for a new packet. | Every ingress wants a packet from a second into the cut, and probes for one. |
| Replies pass the cut. A server that writes more often than its client's round trip makes every RST stale. | The agent's brake. The case also stays open after a RST, so that a second needs no new lookup. |
| A new UDP flow's failed round left a vote for a host across the split, so it waited like an open flow: refused after 2.025 s. | It is refused as soon as the cut is a second old. |
| The repeats of an ICMP error ended the tuple's next flow, on a whole path. | A stranded flow gets one. |

The first guess for the late resets was the forwarders' restart 3 s earlier. But all ten belonged to the one group whose
server writes 15 times a second, and does not back off.

## Options

| For | Option | Outcome |
|---|---|---|
| The stale RST | Guess the number | Payloads of 1 to 1,200 bytes would need over a thousand RSTs. Not built. |
| | The agent resets the client | It has the number, but cannot know that the path is still cut. Not built. |
| | **The agent holds new bytes back** | Chosen: it is what a kernel's TCP does after a timeout, and a mistake costs only a resend. |
| A client that arrives late in the cut | Wait a second, in case it is passing by | Built and dropped. One that had moved within the far side, or whose first RST had missed, was then reset late: 9 of 1,500 seeds. |
| A UDP flow with no route | Believe any packet for 850 ms | It reset a young flow that had moved to a whole path. Now only a packet that comes a second after the first counts so. |

## Late answers under lag

27 of `cut`'s first 10,000 seeds then still failed, nearly all new UDP flows at a site whose table messages lagged.
`tests/sim/admission/answers_test.cc` and `split_test.cc` play these causes.

| Cause | Change |
|---|---|
| A UDP flow was refused only in answer to a later packet, and the end of a split began its wait again. | One deadline from its first packet. Proposals still arrive at a lagging site, so its home says whether another is opening the flow. |
| An offer or an ADMIT reached the host after the refusal, and its socket turned the next SYN down. | An offer lapses after 500 ms, and a SYN is not admitted if the host cannot answer by the deadline. |
| Packets that crossed an ICMP error began a new lookup, and its error ended the tuple's next flow. | The case stays open and ignores 200 ms of packets. |
| A sparse UDP flow's packet was sent into a split that was about to end. | It is kept. |
| A client that moved to a lagging site waited 600 ms for homes that could know nothing newer. | 250 ms in an even split. |
| A SYN waited for a slow round, a dead forwarder, the router, and then a whole deadline: 2.088 s in drill 48611009. | A repeated SYN is answered within the new forwarder's first second. |

Wrong turns:

- Withholding the late ADMIT from UDP flows too made one repeat its rounds for 3 s on 280 ms links.
- Making a busy UDP client's error wait for a packet reset 3 of 25,000 seeds late, until that wait began 200 ms sooner.
- The new deadline reset flows that had opened elsewhere just before a split, in 3 of 30,000 seeds. Deferring to every
  other site's round cured that, and seeds 1 to 20,000 passed. But 14 of 20,000 fresh ones failed, half of them because of the
  cure. A round that began after the split is now disregarded; that last rule has no script of its own.

## What is left

2 of seeds 1 to 10,000 fail, and 7 of seeds 900,001 to 910,000, which had never been run. So no seed draws `cut` by itself yet.

| Seeds | Miss |
|---|---|
| 3015, 8457 | A new UDP flow was answered after 2.39 and 2.16 s. |
| 900691, 901415 | A young UDP flow was reset though its path was whole. In the first it had spent a second across the split, and moved 135 ms before the error. In the second a refusal at the deadline followed the first reply by 1 ms. |
| 901693, 902694, 904339, 905009, 909778 | A TCP connection across the split was not reset within 2 s. Three fail without the changes above too. In two of three traces the client moved within the far side as its reset fell due. |

## The checker's other allowances

| Was | Is |
|---|---|
| If the worst jitter would have made a try late, the fabric had another second. | It has only what that jitter adds. |
| A connection with no known server counted as dead if any site lost power within 100 ms. | Only if its answer came from that site. |
| `tuple_in_use` was noted for any packet of the tuple's last connection. | Only for that connection's answer to the new SYN. |

The new rule for splits was itself wrong once: it called a silent client active for its handshake's last ACK, which came
before any fabric could have suspected the split.

## Found by running the check again

- With `restart_after_ms = 0`, a dead agent's last packet waited in the lab's socket and was handed to the new server,
  0.7 ms after the crash. A reboot now takes 20 ms.
- One connection in four was refused for the rest of drill 48611008. A forwarder had joined just before etcd went down. The
  write that gave it a share was retried for up to 16 s, and it seems to have landed when one of the three sites was dark, which cost
  those shards two homes. Such a write now lapses after 1 s. It also waits for a silent home in a live site, which
  a script showed to do the same harm.

After these changes 11 of the seed's 12 drills held. In 48611009, whose background faults now come 3 s earlier, one SYN
was refused after 2.088 s: a site's table messages began to lag as it was sent, and all forwarders died half a second later.
The change for that, above, was checked by a script in the simulator, and not by that drill.

## Two misses in 48 runs of the three split drills

- A silent client across the split was reset 70 ms after the split ended. After a cut of over 1 s that is allowed, and the checker allowed it
  during the split, but it knew a client to be across only from a packet or a reset in that time. It now also counts one that was only ever seen in one site, across the split; it cannot tell if the router moved that client away and back in silence. The reset is still needless.
- In `partition-after-lag` a new UDP flow was refused after 2,025 ms. That was a miss of the product's, in 2 runs of about 24. [Both were fixed later](one-way-to-refuse.md).
