# An agent that is behind

**The problem.** An overloaded agent shed nothing. New connections took their share of its time, and each brought more packets.

All of an agent's datagrams wait in one socket, and admits share them with open connections' packets. Nothing can overtake there.
So the question is what to stop, and how to know when.

| What to stop | Verdict |
|---|---|
| Drop admits | No. The ingress sends each again until its deadline, and then refuses a client whom another host had room for. |
| Drop lookups | No. They serve open connections that have moved, and an unanswered one is repeated. |
| Report every service closed | Chosen. Forwarders already steer round a closed host, so the admits are never sent and nobody is refused. |
| Slow the listings and the sweep | Chosen, to a sixteenth, as in a forwarder. |

If every host is behind, new connections are refused until one has caught up. That is the intended order.

**How it knows.** A local monitor's view comes through the same socket every 50 ms, and bears the fabric's clock. Its age is the wait.
That needs no new message, and works in the simulator. The agent is behind when every view has been over 100 ms old for 150 ms
of its own running time, and for 250 ms after. What piles up in a pause is read at once, so it does not count.

A forwarder acts at 40 ms. The agent waits longer because closing moves its load to other hosts, and changes every forwarder's view.

**Measured.** For one drill we made one host of six spend 300 µs on each packet, which is too slow for its share of 1,800 new connections a second.

| Of 25,670 attempts | Refused | Over 1 s late | Worst delay, ms |
|---|---|---|---|
| Before | 3,495 | 324 | 3,355 |
| After, two runs | 0 and 0 | 36 and 1 | 1,092 and 1,020 |

The host still swings between open and closed, since connections that it has just taken go on sending. Five runs with other times (40 to 100 ms
of wait, 250 to 1,000 ms closed) had from 0 to 313 late. They shared their machine with other drills and showed no order, so the times are not tuned.
