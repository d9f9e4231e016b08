# Handshakes and closes in the kernel

## The problem

[One host's share of Kestrel](real-path.md) overloaded its agent, at 280 µs a connection against a roofline of 50. In a profile 77% was in writes to the TUN device, since each runs the receiver's stack.
The calls themselves, and the maps, were nothing beside that. Seven packets of a connection passed the agent: SYN, SYN-ACK, ACK, the first data, two FINs and the last ACK.

## Options

| Option | Verdict |
|---|---|
| Batch the system calls, or the maps' updates | Not built. The entry into a write was 7% of the profile, and a lending is a store to shared memory. |
| **The kernel passes FINs and a server's RST, and tells the agent by a ring** | Chosen. |
| **The hold is lent at the SYN-ACK, and the route at the admission** | Chosen. |
| The kernel passes the SYN-ACK too | No. Its number must be in the table before the client has it, or a kill in between leaves an open connection that no hold can recognise. It also needs its options mended. |
| Receive packet steering, or a threaded TUN device | Not built. Both are set through `/sys`, which the packaged agent may not write. |
| **Threads share a large batch of writes** | Chosen, for the storm. They sleep in a calm. |

A FIN is a flag, and a core that is late could set it for the slot's next hold. So the flags share a word with a count of lendings, and move by compare-and-swap after the numbers.
`spec/lending.pml` has 26 million states with three cores, and a counter-example for each of those two rules.

An agent that is killed loses the news. For a close that costs only a question. For a handshake it would have disowned an open connection, so its successor opens such a hold at the first packet that fits.
To open all of them at once would have made connections of forged SYNs.

## Measured

`bench/run kernel_share --loads mix`, on an EPYC virtual machine of 32 cores, with three alternating runs of each. The benchmark now delays each SYN-ACK by 10 ms, in every way.
Without that an ACK overtakes the host's word of the admission, and the player's stack runs in the agent's thread. That alone took the old code from 0.72 cores (one run) to 0.65, and is no gain of the product.

| In the calm, at 2,400 new connections a second | Before | With closes | With handshakes too |
|---|--:|--:|--:|
| Packets through the agent, for a connection | 7.2 | 4.2 | 2.0 |
| Through a forwarder | 2.9 | 2.9 | 1.0 |
| The agent's cores | 0.64 to 0.67 | 0.45 | 0.29 to 0.30 |
| A round trip's p99, ms | 2.2 to 2.7 | 2.2 to 2.4 | 1.3 to 1.7 |

The whole share, 6,050 a second, took 0.46 to 0.51 cores in eleven runs, and nobody was refused. The old code refused 192,000 in 5 s. That is **80 µs a connection,** and 55 for each further one between the two loads.
Of the profile, 45% is the two writes, 12% the datagrams to forwarders and 22% the agent's own code. A round trip's median was 0.15 to 0.18 ms, beside a router's 0.13 and DNAT's 0.15. A connection took 3 ms longer to open than through either.

Each of five forwarders took 0.26 to 0.29 cores for its 1,200 new connections a second, and 0.5 in the loss. At 0.4 of that load it took 0.21, so most is a price for each pass: 38% is in sending datagrams. Nothing was tried there.

## The loss, which still overloads the agent

Linux's ECMP moves about half of all flows when one of five paths goes. Each moved connection's first packet passes the agent, and often its second, since the first comes by a forwarder of the host's site.

| The whole share, in the 4 s after the loss | One thread | Five |
|---|--:|--:|
| The agent's cores | 0.97 | 2.4 to 2.6 |
| Messages over 1 s late, of about 460,000 | 79,000 to 87,000 | 11,000 to 21,000 |
| Unanswered 3 s after the end | 29,000 to 41,000 | 0 |
| p99 of a round trip, s | 4.2 to 4.6 | 1.5 to 1.8 |
| Tries of newcomers that were refused | 30,000 to 34,000 | 29,000 to 36,000 |
| Datagrams lost | 22,000 to 49,000 | 13,000 to 26,000 |

No echo was wrong and no connection broke. A router lost 2,000 datagrams, and DNAT broke 44,000 connections. At 0.4 of the share, one thread was late in two runs of three.
With the agent killed for 950 ms, 50,000 messages were late, and 78 unanswered where one thread left 89,000. That is one run each.

Counters of one run show two loops.

- From 1.2 to 1.6 s the kernel passed nothing. By reading, the brake came on just before the verdict, and took the kernel's lease away. The packets then overflowed the socket in which the verdict was to come. With a quorum in sight, the brake now leaves the lease alone for 200 ms more, and for as long as the agent is behind.
- 130,000 packets a second still passed the agent after 3 s. We suspect the matches, which return to the kernel only if a pass is shorter than the gap between their datagrams. Not traced.

With the brake's change, in three later runs that did not alternate with those:

| In the loss | The whole share | Half of it | 0.32 of it |
|---|--:|--:|--:|
| The agent's cores | 2.5 | 1.6 to 1.7 | 1.1 |
| Messages over 1 s late | 1,400 to 1,900 | 0 | 0 |
| p99 of a round trip, ms | 810 to 880 | 5 to 6 | 4 to 6 |
| Tries of newcomers that were refused | 20,000 to 21,000 | 0 | 0 |
| Datagrams lost | 1,100 to 1,200 | 540 to 670 | 360 to 410 |

Two things are untraced. In one of those calms the agent took 0.71 cores and 29,000 packets a second, with nobody late or refused. And in a loss, 1,500 to 2,800 echoes come in pieces: a capture showed clients with segments of 36 bytes.

The threads take no UDP, and on a host with targets no packet for a server, whose note could go before it is written.

## Found by another tester

A killed agent's successor asked a server about a connection that had closed in the kernel. After a request of one byte, the question's numbers were those of a SYN cookie's answer, so the server opened the connection again, and the client's next SYN hung.
Linux takes any number within three of the right one. The question now has one that lies before those, if the kernel had the hold. For any other hold the same is a known issue, by reading: the simulator has yet to run with the wider rule.
