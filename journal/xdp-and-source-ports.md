# XDP, and a source port for each flow

[The first kernel path](open-connections-in-the-kernel.md) had no XDP program, sent all of a pair's tunnels from one port, and had been measured with 4,000 flows and one host.

## XDP in place of AF_XDP

AF_XDP only moved packets to the process faster. It could not hand over, needed two more capabilities and a library, and with 2,000 hosts gave 0.5 to 0.7 times Katran. Once open connections stay in the kernel, only
SYNs and misses would gain from it. So `kind = "xdp"` now means the TUN link with one more hook, and files that name it still work. What we gave up is AF_XDP's faster reading of a SYN flood; that was not measured again.

The XDP program shares its parsing, lookup and wrapping with the tc program. It sends only by the card that the packet came on, and whatever it leaves meets the tc program next, so it needs no rule of its own for trouble.
It is not the default: a card has one place for such a program, it skips the operator's firewall, and on veth a driver's XDP drops what it sends unless the other end has a program too.

The link is made at the start with a program that passes everything, and the real one replaces it. So a wrong card is an error at once, though the tables load in the background, and a successor inherits the link.

## Source ports

A port for each flow spreads tunnels over ECMP paths, and so also over the broken one, which pings from one port would not notice.

| Option | Why not |
|---|---|
| Ping from every port | 16 times the 13,000 pings a second that 2,000 hosts already cost |
| Ping from one port after another | A broken path is found after 2.4 s |
| Use every port, and draw a new one when a host reports a gap | Behind a firewall that passes only the nodes' ports, players would lose packets at every new try |
| **Use a port only while the host hears it** | Chosen |

The players' packets are the probes. Each has a round and a port's number in its header, and the host's kernel sets a bit. The ping that was sent anyway asks for the round's bits, and the pong brings them.
A port that is not in use is tried with an empty datagram, one a round. A wrong report can only put flows back on the port that the pings check, so none of this needs a lock or a retry.
These were weighed on paper, and only the last was built. Datagrams from user space keep one port: a bundle has many flows, and `bundle = false` was left as it is.

## The licence string

Loaded with "MIT" in place of "Dual MIT/GPL", the forwarder's programs are refused at `bpf_fib_lookup`. It is the only such helper that we use, and the host's programs load with no string.
Without it the process would have to copy routes and neighbours for 2,000 hosts and keep them fresh, or be told the router's hardware address, as Katran is. A stale copy would drop packets that the pings do not see. We kept the helper.

## Against Katran

Katran was built outside this repository, with its limit on new flows lifted and a table of 2^21 entries. Its ring was changed once the flows were open, so only its table could pass the check of each packet's bytes and backend.
The machine had a load average of about 100, so only the ratios mean anything. *Alone* is `BPF_PROG_TEST_RUN`, a packet a call, in alternating blocks of 40,000, with our table filled directly. An empty program takes 62 to 109 ns of each figure.

| ns a packet, three rounds | Katran | Ours | Ours without `bpf_fib_lookup` |
|---|---|---|---|
| A million flows alike, Katran in IP-in-IP | 1,062, 1,097, 1,100 | 958, 998, 1,012 | 731, 739, 764 |
| 100 flows, the same | 270, 276, 284 | 429, 442, 444 | 235, 241, 240 |
| A million flows alike, Katran in UDP (a busier moment) | 1,880, 1,993, 1,982 | 1,242, 1,315, 1,333 | |
| 100 flows, the same | 844, 812, 708 | 635, 622, 510 | |

So of our 990 ns, about 550 wait for memory (Katran: 810), 200 to 240 find the next hop, and 170 are all the rest. A coarser clock and a counter without a lock each changed under 15 ns with 100 flows.
Even with no lookup of the next hop we would be at 1.45, so we did not trade it for a cache. The prototype's 1.3 to 1.9 did not hold against Katran's cheapest wrapping.

On the rig Katran carried 269, 191 and 227 thousand packets a second, and we 221, 239 and 303. Our program has 21% of the core's samples there, and a program that does nothing reached 453 thousand in another run. So twice Katran would take a program that costs nothing.
At the TUN device the program and its helpers have 32% (14% the lookup, 10% making room, 4% the next hop), finding the packets' own routes 16%, and delivery to the sink 9%.

## What a million flows showed

- **2,000 paths came back at 30 a second.** After an overload, 40% of the packets missed the stand-ins' count at any rate, and that share fell by 2 points a trial. This fits paths that seem broken since their pongs were lost, and
  whose packets the process relays: the post retries 30 a second, on purpose.
  The kernel's hosts now keep their usual ping while broken, which is no more load than before.
- **A growth of the table stopped the old one first,** and so gave the process every packet while it copied. The old one now works until the copy is made.
- **A moved flow cost the process two packets,** since only a cached route was lent. It is now lent when it is found. We expected that to shorten a site's loss at 600,000 packets a second, and could not show it:
  the slowest packet took 108, 360 and 66 ms before, and 191, 184 and 66 after, while the host took 38 s from the cores. Those tails have no profile.
- **The programs starved their own process** when the benchmark gave both one core. Packets were dropped as too old and seats moved, which is most likely why one run hung. The process now has a core of its own there, and its time is reported.
- **An expired route stayed in its slot,** and would have seemed young again after 417 days. Found by reading; the sweep now removes it.

`spec/tunnelling.pml` has the route's rules: 345,000 states, and a counter-example for each of five dropped rules.
