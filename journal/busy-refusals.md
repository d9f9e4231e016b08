# Clients who were refused, or late, under load

Four faults turned away clients whom the fabric could have served. Unless they are named, drills here use `scenarios/large/capacity.toml`'s mix and links, on 16 cores
of a machine whose other cores were busy. A figure is from one run unless a count is given.

## Newest first never ended

**Problem.** `bench/run admit` left 0.01 to 0.03% of its connections unclosed. We expected drops at a socket. There were none: one forwarder
had refused 3,769 as busy.

**A wrong guess.** A quorum does without its slowest home, so we thought that other sites' rounds kept one forwarder behind for ever. We let it
start one connection for every seven proposals that it read. 2,839 were still refused, and the test rig's results did not change. It was removed.

**How we knew.** A line every 50 ms showed a forwarder that was not behind, with 900 in its queue and the oldest ageing from 330 to 850 ms.
One short hold-up had made the oldest 200 ms old. From then on the newest went first, which kept the oldest old.

**Choice.** A queue is long only if it also holds more than were served in the last 200 ms. Then none of 10 million connections was left.

## A flood was noticed too late

**Problem.** A SYN flood shows when handshakes fail to finish, which takes 550 ms on the longest links. With 150,000 SYNs a second for each
forwarder, the real clients of that time waited out their deadline behind it.

| Challenges begin | Real clients refused | Forged SYNs admitted |
|---|---|---|
| When handshakes fail | 3,632 | 367,000 |
| Or when the forwarder is behind, and SYNs come four times as fast as handshakes did at their recent best | 0 | 99,000 |

The SYNs that are already queued are challenged too. Our first version compared with the mean of the last 400 ms, and took every real overload for
a flood, since few handshakes finish in one. A surge alone could be the trigger, and would admit less. But every site loss causes one, and
a challenge costs each client a round trip.

## A flood made the forwarder forget real SYNs

**Problem.** With a site loss in the flood (`flood-and-site-loss.toml`), 38 attempts were unanswered after 2 s; with a forwarder's crash, 13.
A client repeats its SYN at once only after its first challenge. If that SYN died with the site, the next one had to be kept until the client answered.
Each SYN had one place, by its hash, and the flood overwrote about one in 15 within a client's round trip.

**Choice.** The same memory in groups of 16, where the oldest goes first. Both drills then had none. A larger table would only have lowered
the odds. Naming the place in the cookie would have left too few bits against forgery.

## Waiting for a core is not a backlog

**Problem.** On two cores beside 8 to 16 spinning processes, the site-loss drill refused 195 to 853 connections as busy, in three runs of four.
A forwarder found old packets each time that it ran, so it thought itself behind, though it emptied its socket each time.

**Choice.** An empty socket ends that state. Five runs then refused none as busy. Two still had late connections, with every node waiting 200 ms
and more for a core. Asking the kernel for slices of 0.3 ms made no clear difference in four pairs of runs.

## A stall of every node

`stall-under-load.toml` had 9,400 late connections of 900,000, at half its size. We suspected the sockets' buffers, the deadline and the agent.
But no counter showed a drop, and a sample of every socket's queue each 40 ms found all empty within 60 ms of the thaw. The queues
had stopped growing 200 ms into the pause: with every forwarder silent the router has no route, and drops packets for 500 ms. TCP's back-off does the rest.

The emulator kept no note of those losses. With the note, 6,747 were excused and 144 were late. We read four: each had lost a packet and
its resend at the router, and one would have left a perfect fabric 2 ms to spare. Only a nudge for every connection could save them all: at the scenario's
size, about 700,000 errors a second from each agent. It was not built, so **the scenario still does not hold**. At full size on 32 quiet cores, three
runs reset nobody, and had 275 to 310 late of 1.8 million. A pause of one site, for 500 or 900 ms, holds.

## What held

| Drill | Result |
|---|---|
| `storm-under-load.toml` at 25,000 connections a core, 32 quiet cores | Nobody refused. `bystander_delay_ms.p999` 3.7, 8.0 and **10.5**, against a bound of 10. |
| The storm at 50,000 on 16 cores, also with a site loss | No promise broke. The p999 was 24 to 25, with the lab itself 12 to 15 ms late. |
| ACK and garbage floods of 150,000 a second for each forwarder | Nobody reset or refused; 2,700 lookups left their site, for 2.2 million ACKs. |
| An ACK flood with a site loss, or a forwarder's crash | No promise broke. While the home was away, 65,000 forged ACKs were looked up in other sites. |
| `stop-and-start.toml` at 40 times its size, half the forwarders with `--threads 3` | Nobody reset or refused. |
| 34 small drills, each on two cores beside two spinning processes | 32 held. `all-forwarders-killed` and a router of 900 ms were up to 171 ms late; both hold on two free cores. |

## The end of a catch-up

Delay at a restarted forwarder's site rises while it copies its shards. Nothing blocks its loop. Three sources each send a million
entries a second, which is more than it can merge, so its inbox grows to 47 ms; the answers to its lookups wait there too. A queue of their own for decoded
pages did not help (p999 of 70 ms, against 65 to 94): reading them is a third of the work. The receiver should pace its requests. That is not built.
