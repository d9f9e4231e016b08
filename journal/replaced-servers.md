# A replaced container's players, and replies that are routed by a mark

## A port that is published anew

**The problem.** A published port's UDP datagrams keep passing the host's NAT, and the agent took wherever they were delivered for the flow's new target. Only a failed ARP question held them back, which takes up to 0.6 s, and never comes if a third container has got the old address.
A test that publishes a port anew and flushes the tracked flows showed it in all four pairs of container and `redirect`.

| Option | Verdict |
|---|---|
| Ask the targets more often | It narrows the race, and does nothing for a reused address. |
| Map the flow to its old target, as TCP's are | The old address may be another container's by now, on another published port. |
| Drop the datagram where its delivery shows another server | Chosen. It has no race, costs one lookup for each datagram, and reuses the errors and the 17 s of a vanished target. |

The first version went by the IP address alone, and so ended the flows of a container that had only been renumbered. Two older tests showed that, and the hardware address now counts too.

**What no node can tell apart.** In one run a server closes its socket, and a new process binds the same address and port and resumes the match from a file. In the other, the new process begins another match.
The packets, system calls and devices are the same. The first run's players are owed their server, and the second's an error. A socket's cookie or a container's device would tell a successor from the original, but not these two runs from each other.
Only the server knows, and a claim is how it says so.

## Marks

**The problem.** 0.4.0 took replies after netfilter, so a host could route them by a mark. Since [they skip netfilter](targets.md), such a host's players hung.

| Option | Verdict |
|---|---|
| Pass the replies through netfilter untracked, on a host that has a rule for a mark | It cannot restore a `ct mark`. A firewall that lets only established flows out would also drop them on hosts whose rule has another purpose, such as a VPN's. |
| Learn the mark, and give it to `bpf_fib_lookup` | That needs Linux 6.10, and Debian 12 has 6.1. |
| Let a copy go as far as its device, and send the replies the same way | Chosen. If the copy is dropped, the replies take the usual route, as before. |

A copy that made a new entry in netfilter would give the player's next datagram another port. So the copy stays a multicast frame, which is not forwarded, unless the agent's own rule finds it established or untracked. Without that rule nothing is learnt, and nothing is harmed.
A flow's first reply is queued again behind its copy, so that it too takes the right way. A firewall's `reject` of a copy is dropped, or it would reset the container's socket.

Hosts with no rule for a mark pay one more array lookup for each reply.
Debian 12's Linux 6.1.197, in an emulated machine, verifies 83,943 instructions for `host.cc`, where it had verified 79,192.
