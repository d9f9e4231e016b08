# The emulated TCP was harsher than Linux

## The problem

`lossy-network` failed 6 of 62 runs and `agent-restart` 1 in 40, each on a young connection ([how we got there](slow-handshakes.md)).
We had copied Linux's first timeout, three times the handshake, and doubled it. The tests that compare us with the kernel had agreed, but they turned the tail loss probe off.

## What the kernel does

Linux 7.3, default settings, SACK, one lost segment. Times are ms after the write. The plain schedule is 200 ms + RTT, doubling, on a path of 60 ms.

| Handshake | Linux | Plain | Ours, before | Ours, now |
|--:|---|---|---|---|
| 60 | 265, 553, 1,097 | 260, 780, 1,820 | 260, 780, 1,820 | the same |
| 125 | 390, 774, 1,538 | 260, 780, 1,820 | 375, **1,125**, 2,625 | 375, 780, 1,820 |
| 150 | 463, 942, 1,870 | 260, 780, 1,820 | 450, **1,350**, 3,150 | 450, 900, 1,940 |
| 200 | 628, 1,236, 2,452 | 260, 780, 1,820 | 600, **1,800** | 600, 1,200, 2,400 |

Linux's first resend is a probe, even when it comes at the timeout, and the timeout then starts again undoubled. So our second resend was later than on either schedule.

The same measurement showed us *kinder* than Linux in another way. Its margin falls by a quarter each round trip, and ours followed the deviation at once.
After a handshake of 385 ms and 1, 4, 8 and 16 trips of 80 ms, `ss` shows 1,136, 1,060, 916 and 508 ms. We are now within a tick of those.

| Option | Finding |
|---|---|
| Linux's times alone | After a quick handshake its second resend is at 553 ms, not 780. That would be kinder than every drill so far. |
| The longer of the two *waits* at each step | 895 ms where both schedules have resent by 780. Harsher than either. |
| **The later of the two *times*** | Chosen, for the first two resends. Later ones are past the promised second anyway, and take the longer wait. |

Still unlike Linux: with several segments out and a quick handshake, our first resend carries the oldest byte, and Linux's probe the newest.

The checker's allowance for jitter in an excused timeout is gone. Without it the perfect stand-in was charged nothing in 180 seeds, with 1 to 5% loss and 10 to 30 ms of jitter.
`lossy-network` then held on 30 seeds, and on 14 more at six times its load.

## What was left was the product's

At six times its load, `agent-restart` still failed 3 of 16 seeds. To see more, we restarted the same two agents again and again at twelve times the load: 4 late connections in 3 runs.
Each had a SYN that waited for a restarting agent, so a handshake of 220 to 470 ms. The next restart then took its last bytes, whose resend came after a second.

| Option | Finding |
|---|---|
| Never hand a first SYN over late, and let the client's repeat give a true sample | Eight lines, but connecting takes 1.1 s and not 0.3. And if the player's link had lost an earlier SYN, the answer comes after 2 s. That is likelier than a second restart. Dropped on paper. |
| The same, only if the host is suspect | A restart of 100 ms raises no suspicion, and 2 of the 4 had waited only that long. |
| **Tunnel such a connection's first 16 segments twice,** 500 ms apart | Chosen: none late in 5 runs. It costs no deadline anything, and only connections whose host had to be asked twice. |

Half a second is when an outage is either over or known. Packets for a suspect host are kept anyway, so only the outage's first 200 ms, and a restart too short to be noticed, needed cover.
It does nothing for a packet that the router loses, nor for a handshake that waited for a forwarder.

That last case failed `seats-move-while-dark`, and was cured by deferring the SYN after all, but only when a fresh failure has held it up. So we tried that cure alone on the same drill:

| Without the second copies, a SYN is deferred after | Runs with a late connection |
|---|--:|
| 200 ms | 4 of 8, mostly with handshakes of 225 ms |
| A round's usual time and 50 ms | 0 of 10 |

So we deleted the second copies, and were wrong twice. At six times their load, the shipped drills then showed:

| Drill | Failed | Cause | Change |
|---|---|---|---|
| `agent-restart` | 1 of 14 | A restart of 100 ms is no known failure, so it defers nothing. In our sharper drill a longer restart had always been near enough to stand in for it. | The second copies are back. |
| `lossy-network` | 4 of 12 | In two, a SYN was deferred and chance took the one before or after it: the cost that we had feared on paper. The other two had handshakes of 250 ms from lost votes. | Nothing is deferred for this reason while links lose datagrams. |

With both changes, `lossy-network` held 20 of 20 runs at that load, and `agent-restart` 14 of 14. Nothing cures a handshake that lost votes have stretched: 2 late in 1.1 million connections.
A player whose own link loses a SYN, on clean links between the sites, can still be deferred past 2 s.

## Two more things that a slow handshake showed

**The checker charged a client that had been quicker than a perfect fabric's.** It follows the recorded losses from one perfect try to the next. After a slow handshake the real resend came later, so no loss stood
at the perfect one's time, though a split had two more seconds to run. It now asks the record whether that try would have met the cut. That is looser, and only for a client that never moved.

**On two cores, a drill's first connections were refused in one run of eight.** We blamed the set-up's 8,000 connections a second, and paced it by the cores. At 2,000 a second they were still refused,
even in a drill with 400. The cause was a storm of deposits for hosts that had registered and not yet beaten. That was mended, and the pace put back.
