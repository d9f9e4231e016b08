# The nudge on long links

**The problem.** On Kestrel's round trips a few connections were up to 1.22 s late after a router's gap of only 300 ms.
The drill excused them as TCP's back-off, but the nudge exists to undo that.

## One connection, packet by packet

Times are from the site's loss. The round trip was 100 ms before it and 170 ms after it.

| ms | |
|---|---|
| 284 | The client's first resend. The router still sends it to the dead site. |
| 871 | Its second resend, after a doubled timeout. |
| 878 | The nudge arrives, too late to matter. |
| 958 | The server has the oldest segment. The client sends nothing else until that is acknowledged. |
| 1,136 | The rest arrives. The oldest of it was written at 23 ms. |

So a nudge is followed by two whole round trips: the error, the resend, its ACK, and the bytes behind. They go through the
client's *new* site. The fixed 780 ms leaves room for that only where round trips are under about 120 ms.

## Options

| Option | Verdict |
|---|---|
| Probe each client, and nudge when it answers | Not built. It wastes no resend, but adds a round trip. It also uses the one answer in 500 ms that resets depend on. |
| Nudge when a bare ACK shows a hole | Not built. In the traces both ends had backed off together, so there was no such ACK. |
| Nudge sooner by the longest way back | Chosen. It is one formula, and changes nothing where sites are equally far apart and within 80 ms. |

The agent cannot know where a client will come back, so it assumes the farthest live site. Each cell is one drill of about
720 moved connections: how many were over 1 s late, and the worst delay.

| Links | Gap, ms | At 780 ms | Sooner |
|---|---|---|---|
| Kestrel's | 200 to 300 | 0; 772 | 0; 757 |
| | 400 to 500 | 101; 1,487 | 40; 1,306 |
| | 600 to 700 | 117; 1,491 | 88; 1,437 |
| | 650 to 750 | 107; 1,468 | 102; 1,545 |
| 10 to 118 ms | 400 to 500 | 4; 1,017 | 0; 940 |
| | 650 to 750 | **6; 1,023** | **12; 1,115** |

The last row is the price: behind a very slow router, the early nudge spends a resend inside the gap. We took it, because
routers are usually quicker and that row missed the promise anyway. The first row shows nothing: the case above is about one in 2,000.

The 30 traced connections that were still late at 500 ms had timeouts of over 450 ms on their new paths. An ICMP error undoes a doubling, but
cannot make TCP resend sooner than one timeout after its last try. No fabric can help them.

## After a pause

An agent that wakes takes any packet as proof that its client has resumed. But if forwarders were paused too, they first
send what had waited in their sockets, from before the loss. The search for waiting clients now begins after those packets.

## Not fixed

Two restarts of one agent, of 100 ms each and 300 ms apart, can take both of a client's tries. Each is too short to draw a nudge.
The worst such byte took 1,053 ms, of which 65 were its usual delay.
Drills 5119002, 83311008 and 91571003, which once had a late connection, had none when we ran them again with a trace.
