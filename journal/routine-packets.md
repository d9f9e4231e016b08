# A short way through the host

**The problem.** A host's kernel spent about 4,000 ns more on a datagram of 20,000 open flows than a plain host's 1,150 to 1,550. The aim was 800. **It is missed.**

The machine was busy, and its times drifted by a third between minutes. So each figure is the added cost in units of the plain host's, from nine rounds in turn.

| | Added, in plain hosts |
|---|--:|
| 0.4.0 | 2.9 |
| Before | 3.1 to 3.3 |
| One lookup of the question in place of five hash maps, and one socket lookup fewer | 2.7 |
| Also aligned buffers for the headers, which BPF otherwise reads byte by byte | 2.5 |
| Also a way of its own, which reads the packet in place: chosen | 2.2 |
| Also no second pass at the uplink's ingress (`experiments/one_ingress_pass.patch`) | 1.85 |
| A plain host that has only two routing rules | 0.45 |

A profile of the chosen way, as shares of the added cost:

| Part | Share | Why it stays |
|---|--:|---|
| The programs | 26% | About a third of that is one function, most likely the one that misses the cache at the hold's slot. |
| Routing | 24% | With any routing rule, Linux checks each packet's source in full, and shares no route within a batch. The agent's rules give a wildcard socket's replies their source. |
| The second pass, and tc | 16% | Captures, and filters ahead of the agent's, must see the player's packet. That is why the patch was not taken. |
| Socket lookups | 13% | A server may connect its socket at any moment, and then hears only another address. Nothing announces that. |
| The question's hash map | 11% | A client that asks a second address must find the first one's question as its last datagram left it. |
| The rule that untracks; unwrapping and clocks; the rest | 4%; 4%; 2% | |

**The roofline.** Routing, tc with its second pass, netfilter and the unwrapping are about half of what is left, or 1.05 plain hosts, with programs that cost nothing. So the chosen way is twice its roofline, and 800 ns lies below that on this machine.

**Rejected:** a note in the hold's slot that the flow needs no step, renewed once a second. It would save the socket lookup and the question, a quarter of the rest. But for up to a second after a server's `connect()`, its player would get errors for a closed port.

**What would get further** is to do without the routing rules. The reply's source would then be set after netfilter, whose connection tracking would see two flows.

A server in a container takes the long way as before. Only the aligned buffers help it, and it pays for one more lookup of its port. Neither that nor TCP, which takes the short way too, was timed.

**A mistake on the way.** The socket lookup overwrote the tunnel's header, with which it shared a union. Every datagram still arrived, but the host reported none as heard, so the forwarder kept leaving the kernel. That made the host look cheaper. Rounds now count only if 97% of their packets stay in the kernel.
