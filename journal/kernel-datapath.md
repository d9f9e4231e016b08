# Real packets: TUN devices, policy rules and BIRD

Unmodified clients and servers must work, a server must see the player's address, and an agent must be able to
restart without its servers noticing. The figures are from `flowfabric lab` with 4 sites of 2 forwarders and 2
hosts and 20 ms links, on a 32-core virtual machine that other work kept at a load of 60 to 300. They are
pessimistic, and only large differences between them mean anything. Options without figures were reasoned
about and not built.

## Getting a server's replies back to the agent

The gate must see FINs, RSTs and sequence numbers, so replies pass through it.

| Option | Verdict |
|---|---|
| Replies go straight out, and the agent polls the socket table | Blind to a short connection between two polls, and to UDP peers. |
| DNAT to the host's address | Needs conntrack, with a second table and timeouts of its own. |
| The anycast address on a TUN device, and a rule "from it, go there" | Chosen. It needs no netfilter. |

The agent sends replies on through a raw socket. Its route lookup has no source address, so the rule does not
catch the packet a second time.

That rule is not enough for UDP. A server on the wildcard address (ENet's, for one) lets the route choose the
source of its reply, and would answer from the host's own address. So a second rule catches what leaves a
service's port with no source yet. IPv4 can say that as `from 0.0.0.0/32`. An IPv6 rule with a source never
matches a lookup without one, so there two rules, `from ::/1` and `from 8000::/1`, skip everything that has
one. A service on all ports would also swallow the host's DNS, so datagrams to ports under 1024 are exempt.

The device is persistent. With no agent attached it only loses its carrier: routes stay and packets are
dropped in silence. Were it to vanish, the address would go with it, and sends from it would fail. With all of
etcd dead, SIGKILL and restart of an agent made a gap of 34 to 59 ms in UDP flows that sent every few
milliseconds (4 runs; 20 to 30 ms with no fault).

One TCP stream reached 0.76 to 0.91 Gbit/s to the server and 0.85 to 1.18 from it (iperf3, 3 runs each, 1 ms
links). Every packet cost a system call at each TUN device, the lab's two included.
[kernel-offloads.md](kernel-offloads.md) goes on from there.

## Telling BIRD

| Option | Verdict |
|---|---|
| `enable` and `disable` through BIRD's control socket | A killed forwarder stays announced. |
| Routes in a kernel table, through a device that dies with the process | Built first. It covers SIGKILL, but a frozen or stuck forwarder stays announced, and BFD is answered by BIRD. |
| The same, held by a forked keeper that wants a byte every 250 ms | Chosen. It also takes netlink off the packet thread, for 0.1% of a core. |

The longest gap in 60 UDP flows, 3 runs each: SIGTERM 20 to 24 ms, the same as no fault; SIGKILL 63 to 83 ms;
SIGSTOP 267 to 298 ms.

## How old is a packet?

An ingress must not tunnel a packet more than 850 ms after the kernel received it, even if it was stopped in
between. Socket timestamps are on the wall clock, which may step, and a TUN device has none. "When was the
queue last empty" is sound, but a queue that never empties would make every packet look too old. So
`ArrivalBound` also counts: once a whole queue's capacity has been read since some moment, what is left
arrived after it. The price is that a packet may look up to 25 ms older than it is, the longest that the loop
sleeps.

## Stock TCP through a site loss

100 kernel connections sent 10 messages a second, with 20 ms to their site and no nudge. One run for each gap:

| The router's convergence, ms | 200 | 300 | 400 | 500 | 600 | 700 | 1,000 |
|---|---|---|---|---|---|---|---|
| Worst added delay, ms | 233 | 756 | 762 | 756 | 765 | 760 | 1,716 |

The delay moves in the steps of TCP's back-off. On these short paths the second resend falls just after 700
ms, so the promise holds up to there with little to spare, and a longer round trip moves that resend past 1 s.
With BIRD and BFD the worst added delay in the site-loss test was 124 to 133 ms (3 runs). Clients of the dead site, silent and
NATed ones too, were reset after 1.16 to 1.22 s with either router.

## What went wrong

- A 4,000-byte ping was never answered. Its fragments were joined, and the reply was then too large to be
  forwarded out of the host. The forwarder now fragments its echo replies.
- A SYN flood of 100,000 a second at each site stalled established flows for 0.94 s, which looked like a fault
  in the product's overload rules. The forwarders had used a third of a core each; the lab's one thread was
  full, writing the answers to the flood into the players' kernel. With those dropped, and the flood sent in
  smaller batches, the gap was 25 ms, though that thread may not have kept up the full rate.

## Idle cost

A forwarder that is not a monitor used 0.7% of a core, in about 110 wake-ups a second; a monitor 1.6 to 3%, in
about 440; an agent 0.6 to 1.1%. Each had 21 MB resident, 5 MB of it private. A receive batch is 64 slots of
64 KB, of which only the touched pages count.
