# The host's table in the kernel, and its cost for a datagram

## The table

It had 131,072 slots and evicted nothing. With 200,000 connections 67% of the packets stayed in the kernel, and of 1,250 busy newcomers' only 5%. One of Kestrel's hosts has 125,000.

| Option | |
|---|---|
| A fixed million slots | 92 MB on every host, however small, and the same cliff further on |
| Twice `max_flows`, fixed | 1.4 GB by default |
| A hash map that allocates as it goes | The agent could not map it, and would need a system call to read each hold. |
| Load new programs for a larger table, as a forwarder does | They hang on every device of the host, and the move holds up all packets. |
| **An array of two tables** | Chosen. The programs look in the newer and then in the older, and the gate's sweep moves the holds over within a lap. |

A successor gets the tables' descriptors when it starts, and the running agent may grow its table after that. The successor then switches the unknown table off, and its holds go on as after a crash.

Growth by itself does nearly all of the work. A half-full table refuses 0.4% of the holds, and those take the slot of an idle one. That part was not measured apart.

| Share of the packets in the host's kernel, one run each | Before | After |
|---|--:|--:|
| 128,000 TCP connections | 89% | 99.9% |
| 200,000 | 67% | 100% |
| Then 1,250 busy newcomers | 5% | 100% |
| 64,000 UDP flows | 99.6% | 99.8% |
| 64,000 TCP connections, after a handover among their first messages | | 99.9% |

The first three figures before are from another machine. On ours, 30,000 messages a second on 64,000 fresh TCP connections overloaded the old and the new agent alike for about 8 s.
We have no steady figure for over 64,000 UDP flows. The kernel's notes of what each UDP client has asked are still limited to 131,072, and a reply without its note may go through the agent.

The second table overflowed the programs' stack, so the parsed packet moved to the per-CPU map, and `arriving` now needs 368 bytes in place of 496.
Linux 7.3 took `slots[which]`, and 6.1 refused it. Under 6.1, in an emulated machine, the programs now verify in 77,568 instructions, against 83,943 before. They were loaded there, and not run.

## A datagram's cost

The target was 800 ns over a plain host's, for one-way datagrams of 20,000 flows. **It is missed.** 0.4.0 added 2,500 to 2,900 where a plain host took 500 to 900. On our slower, shared machine a plain host takes about 1,400, and the fabric adds about 4,000.
So the ratio has hardly moved, although the host's NAT is no longer shadowed.

| Part of the host's time, by a profile | Share |
|---|--:|
| Hash maps: the client's question, its ticket, and the three that watch for drops | 15% |
| The programs' own code, with the load of the hold's slot | 21% |
| Socket lookups. A plain host makes one, and we add one for each of the host's addresses and one for the tunnel. | 12% |
| Routing, with the agent's source rules | 11% |

| Trial, on a busy machine | Added ns | |
|---|---|---|
| The product | 4,520, 4,048 | |
| No ticket for a flow that has reached a local socket unchanged | 4,556, 4,486 | Two earlier pairs showed 3 and 9% less. The gain is within the noise, so it was not kept. |
| Unsafe: no question, no ticket, and no search for a connected socket | 3,259 | This bounds what a "needs none of that" bit in the slot could gain. |
| Unsafe: the same, and the packet does not come in again by the uplink | 2,439 | Captures and earlier filters on the uplink would not see players' packets. |

So that bit would save a quarter at best. For up to a second it would also give a reply the wrong source when a client asks a second address, and hand a datagram to the wrong socket after `connect()`. It was not built.
Even both unsafe steps leave 1.8 times a plain host's cost, where the target is about 1.1. A service that declares its servers to bind the anycast address could skip the notes safely, and the source rules too. That is the next thing to try.
