# Shedding floods

**Problem.** Every packet with no route joined one queue of 8,192, which dropped blindly, and each forged datagram that got a turn opened a flow in every site.
With 410,000 forged datagrams a second at one forwarder, none of 808 new UDP players got in, and open flows lost a fifth of their datagrams.

**Roofline.** A forged packet must be received, which is what `XDP_DROP` costs. To tell it from an open connection's takes one line of the route table, and to know it again one more.

## The design

| Option | Outcome |
|---|---|
| Fixed budgets, always on | A prototype had them. They delay a real rush, and a lost site's players. |
| A limit on each class's packets in the queue | Not built. It needs no clock, but a flood would keep the thread full and the queue standing. |
| Budgets whenever the thread is behind | Not built. The storm after a loss puts it behind too, and the queue would have absorbed that. |
| A limit for each source | It does nothing against random ones. |
| [Cookies](syn-floods.md) | The case against them stands, and UDP has none. |
| **Budgets by class, once many packets have proved vain** | Chosen. With no flood nothing is shed, so the main job cannot be harmed. |

A class is made of three facts, each for another flood. *Familiar* networks beat a flood from all of the Internet. *Quiet* networks beat one from few networks, and are what saves a small fabric's players, who are nearly all strangers.
A tuple that comes *again* beats both, at the price of one try.

A lost site's players are strangers here, and a carrier's are loud too. So a flooded forwarder asks the other sites for their familiar networks, 8 KB each. Sending them all the time would also cover a flood that begins after the loss, but would cost every calm fabric.
A network becomes familiar with its first moved connection anyway.

The thread grants packets every 8 ms or so, and the kernel only compares two counters. So shedding reads no clock, and a stalled thread is sent nothing more.

## What each part gains

The rig has one forwarder's kernel on one core, over veth, on a machine that was busy with other work. Each figure is from one run.

| Step | Flood | Result |
|---|---|---|
| No sieve | 410,000 datagrams a second | New UDP players 0%. Open flows lose 20%. The thread uses a core. |
| The sieve at the TUN device | 397,000 | New UDP players 83%. Open flows lose 19%, since routing fills the kernel's core. The thread uses 0.16. |
| And at the card's tc ingress | 497,000 | New UDP players 100%. Open flows lose none, and their p99 is 0.3 ms. |
| Strangers from quiet networks count as familiar after a failure | A drill with 500,000 SYNs a second, through a site's loss | 9 of 3,520 are refused, in place of 143. The loss refuses about as many in the other drills. |

## Beside XDP_DROP

This is the time of the thread that polls the card, in ns for a forged packet, with 300,000 offered a second. The machine's speed drifted twofold between rows, and within them too.

| | SYN | ACK | Datagram | `XDP_DROP`: SYN, datagram | Times that, for a datagram |
|---|--:|--:|--:|--:|--:|
| Before, native XDP | 2,610 | 2,655 | 2,541 | 1,001, 704 | 3.6 |
| Native XDP | 1,814 | 1,145 | 1,053 | 543, 533 | 2.0 |
| The same again | 2,047 | 1,440 | 1,786 | 1,018, 1,115 | 1.6 |
| At tc ingress | 3,230 | 2,338 | 2,401 | 1,227, 792 | 3.0 |
| The same again | 2,543 | 2,856 | 2,593 | 1,641, 1,459 | 1.8 |

**The aim of 1.5 is not shown.** SYNs came first in each run, and why they cost most is not known: alone, the program sheds a SYN in 261 ns and a datagram in 280.
An empty program takes 70 there, and one that reads a single slot 260. So the program is within a tenth of one wait for memory, and more could be gained only by not remembering tuples.

## Wrong guesses

- **One threshold for all kinds.** `OverloadTest.EveryUdpFlowOfABurstIsOpenedOrRefused` then got 58,000 answers of 200,000. One-way flows look just like a flood, so a burst that the lines can answer is let through. A flood of 40,000 a second therefore runs for 2.6 s before it is shed.
- **Three lines for UDP, each on its own.** A flow whose line was empty started at once, past the other line's queue, and TCP's openings fell from 1,760 to 1,427. The three now count as one line, and share one turn.
- **The kernel's memory of shed tuples is enough.** A SYN that the kernel passed and the thread deferred was shed at its second try, and got in after 2.06 s. The thread now adds what it defers.
- **An overdraft is a reserve.** After a site's loss the limit shrank under what the flood held already, and a tenth of the familiar players were refused. They may now borrow a little more of the repeaters' share than strangers may.
- **One multiplication hashes an IPv6 network.** Neighbouring /32s then fell into clusters, and thousands of forged flows a second passed for familiar.

## What is left

- A flood that forges familiar networks takes their places, and their players need a second try. With random addresses that is so as soon as the forwarder knows many networks. Only finer networks, or an answer from the client, could tell them apart.
- A flood that sends each datagram twice confirms its flows blindly, if the server answers strangers.
- The first 16,384 packets are free, and the flood's state ends 4 s after it. A flood that pulses more slowly gets them each time.
- A shed SYN has no backstop.

## The card's program waits for a flood

At first every forwarder attached it at once. Unrelated kernel tests then began to fail by chance, with one lost datagram or no route, just as another test ended. A loop of 240,000 exchanges lost nothing.
A probe of the kernel's lock on network changes, which all namespaces share, showed it held for 200 ms at the end of each small lab, against 80 ms before. The keeper of a forwarder's routes takes that lock, and is killed after 500 ms.
We did not catch one being killed, so that is the likely cause and no more. With the program attached only in a flood the waits were about 80 ms again, with one of 183. The kernel tests also run three at a time again, and not four.
