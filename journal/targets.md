# The agent maps ports itself, and no longer repairs the host's NAT

**The problem.** Netfilter forgets flows after a rest or a flush, and takes a server's next packet for the start of another. The agent [polled to put the entries back](bugs/flushed-nat.md).
Eleven expected failures showed that no amount of polling closes that race, and 20 flushes reset 2 of 120 busy connections.

**The rule.** Each port has a target, named or learnt, and the programs at the tc hooks map packets both ways. Their maps are only a cache.
The port's target is in a file, and the agent's holds say whether a packet is a player's. A packet that the kernel cannot place goes to the agent once, with a TTL of 0.

## Where to map

| Option | Why not, or why |
|---|---|
| Two nftables rules, untracked | Nine of the expected failures passed with hand-made rules. But `nft flush ruleset` would hand the players' segments to the host's own stack, which resets them. Nor can a rule tell a player's reply from a server's other traffic. |
| A second NAT rule that mirrors the first, from a dynamic set | Every firewall would see what it sees today. But a FIN after a flush is still invalid, the set is state with a size and a time-out, and the rules would turn tracking on for hosts that have none. Not built. |
| Map at tc, and pass netfilter untracked in both directions | It breaks published ports behind `ct status dnat accept`, which our own Docker-like firewall has. By its documentation, so does Docker 28's rule against packets for a container's address. |
| Map at tc, and skip netfilter altogether | It works behind any firewall, since none applies. |
| Learn by a probe before each flow | It doubles the new flows that a firewall counts, and a shaper delays its answer. Not built. |
| **Chosen:** a container's replies are mapped at its device and skip netfilter, so that no mistaken entry can arise | See below for the other direction. |

The player's packets keep as much of the firewall as they can:

| Target | The player's packets | Why |
|---|---|---|
| Named, in a container | Mapped, and pass the firewall untracked | The operator has chosen it, and can accept them. |
| Learnt, in a container, UDP | Left to the host's NAT | It makes its entry again from any datagram. It gets a copy of one reply a second, as a multicast frame that it tracks and does not forward, so the flow is `established`. |
| Learnt, in a container, TCP | The SYN passes NAT and the firewall, and the rest go round | Netfilter cannot track TCP without the replies. **The price:** a new rule stops no open connection. |
| Learnt, on the host | Left to NAT until it forgets, then mapped and untracked | No tc hook comes before the `output` chain. A mapped packet that was tracked would meet NAT's old entry and get another port. |

For the last row, the first segments of both ends can still cross. The socket lookup then sees a changed port, drops the segment, and the host's RST for it is dropped too.

To learn a target only once was not enough: a container that is published anew has another address. So each new flow's first packet shows the target again, and an open flow keeps its own.
A learnt target is written to its file before the server's first answer is passed on. Otherwise a crash in between would reset a connection that netfilter can no longer carry.

## Wildcard UDP servers

A routing rule gives them the anycast source ahead of netfilter. A table with only a default route would have overruled the host's other routes, so a rule with `suppress_prefixlength 0` comes first.
The lab's service has every port, which showed that the rule would catch the host's resolver too. So a wide range leaves out the ephemeral ports.
Under the rule a plain socket's reply looks like one with `IP_PKTINFO`, which is the way round [the two-address limit](replies-from-the-wrong-source.md#both-addresses-at-once). The copied route therefore has a TTL of its own, 71.

**The price.** A server's first datagram to a peer that is no player waits for the agent, and is lost in the first 7 s after the agent has stopped.

## Vanished containers

The agent sends its own ARP and neighbour solicitations. To make Linux probe its entry asks only once a second, skips permanent entries, and leaves a failed one that drops packets after the container is back. An echo request can be dropped by the container's firewall.
A learnt target's datagrams are dropped from the first unanswered question. A model-labelled review found that mapping them to the old address let them reach the next container that got it.
A container that is replaced on its published port within 0.6 s, before any question has gone unanswered, still gets the old one's UDP players. So does a server that restarts on a plain host.

## The verifier

Instructions that Debian 12's Linux 6.1.197 verified for `host.cc`, in an emulated machine. Linux 7.3 verifies 13,866 for 0.4.0 and about 20,500 now, so only the old kernel shows the cost.

| Step | Instructions |
|---|--:|
| 0.4.0 | 582,460 |
| The new programs, with the parsed packet in a per-CPU map | 104,829 |
| The loop over the host's addresses copies only the address, and parsing has two steps | 88,834 |
| With the kernel's echo | 94,569 |
| `leaving_first` is a tail call, and the order of fragments is kept | 79,192 |

The verifier keeps account of the stack but not of a map, so paths that leave their results in a map meet again. With the packet parsed on each step's stack, 7.3 had passed 40,000 in `arriving` alone.
`bpf_loop` and global functions are verified once, but need type information, which the kernel refuses for C++.

## Under load

240 connections, half TCP and half UDP, each sent 50 messages a second to a named target, to a published port, and through `redirect`. None of them ended in 60 flushes, 16 reloads of the firewall, a crash of the agent and a handover, in one run of each.
The first 20 flushes delayed no message by more than 35 ms, and lost 38 datagrams of the published port and none of the others. A reload that flushed the rule set lost about 600 datagrams of the named target.

## Wrong guesses

- That three returns to one target in a minute show a spread port. Short matches on reused addresses do that too, and closed the host. The span is now four seconds.
- That `BPF_FIB_LOOKUP_OUTPUT` ignores the device. For IPv4 it finds only routes through it, and every IPv4 container test failed.
- That a bridge's own device is early enough for replies. With `br_netfilter` it gets fragments already joined, so the agent hooks the bridge's ports too, and splits what is still too long.
- That a container's replies should be routed by their anycast source. The review showed hosts whose rules go by the container's. Marks from netfilter cannot be honoured.

`bpf_fib_lookup` is lent only to programs that may be used under the GPL, so `host.cc` declares `Dual MIT/GPL`, as `drops.cc` does.
