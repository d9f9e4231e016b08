# Seeing replies at the interface

## The problem

The agent must see every reply, since its holds follow the server's sequence numbers. Version 0.2.0 did that with a routing rule: what is sent
from an anycast address goes to the TUN device. Three things broke it, each shown with kernel sockets in the lab.

- A reply from a container is routed *before* conntrack gives it the anycast address back, so the rule never matched. Every connection was reset after 1 MB.
- systemd-networkd deletes rules that it did not make. Players hung, and `status` was green.
- More rules gave a wildcard UDP socket its source. They could only guess by port, so they took the host's own traffic and missed players on low ports.

## What was considered

| Way | Why not |
|---|---|
| More rules, with a connection mark from nftables | Two things for other programs to flush, in place of one. |
| A tc egress filter that copies replies to the agent | The client's ACK could reach the agent before the copy of the SYN-ACK, and nothing could be held back or clamped. |
| A filter that diverts them, and the old raw socket to send them on | The reply would pass conntrack a second time. There it is a new connection, whose reverse tuple is the DNAT entry's own, so its port would be changed. (Reasoned, not run.) |
| **Divert, and send on by `bpf_redirect_neigh`** | Chosen. Netfilter sees each packet once. It also takes joined segments, which is what `forward_replies` was for. |

Players' packets could enter by the TUN device or be redirected to the uplink's ingress. The uplink was chosen, because the host then is an ordinary host:
`iif eth0` rules match, strict reverse-path checks pass (they used to pass only thanks to the rule), and `redirect` picks the address that a wildcard socket answers from.
The price is that firewall rules naming the TUN device must change.

## Wildcard UDP sockets

With no rule, such a socket sends from the host's own address. The egress program rewrites the source, for flows only: the key is the player's endpoint and the server's port.
Three cases needed more than that, and each has a test.

- One socket asks both the anycast address and the host's own; and `dnat to :port` changes the port. A program at socket lookups sees the datagram after NAT, and settles both.
- `connect()` binds a wildcard socket to the host's address, as `nc -ul` and iperf3 do. Datagrams for which such a socket exists get that destination.
- Later fragments have no ports, so the first one's decision is kept by its id.

The flows are in an LRU map, which the kernel fills at creation: 81 ms for 262,144 entries on a busy machine, out of the second that a restart may take. It has half that.
A new agent refills it from its table, since fetching the old program's map by id takes `CAP_SYS_ADMIN`.

## Watching

The first plan was to list the filters and compare. But a filter that is present may never run: another may end the search first, and with an `ingress` qdisc
the kernel accepts an egress filter and puts it on the ingress side. So the agent sends packets through the hook and reads a counter. That one test replaced every check of the configuration.

Filters are not put on devices without an address. A clsact qdisc on each new veth would make a container runtime's own `ingress` qdisc fail.

A host whose uplink cannot be hooked could not merely close, as its open connections would hang. It falls silent, and the fabric's ordinary verdict resets them.

## Wrong guesses

- That a joined datagram could be handed to the kernel whole. IPv6 answered "too big" on the way to a container, and `bpf_skb_change_head` refused a 60,000-byte one. The agent now splits them again.
- That `[[gnu::flatten]]` inlines everything. In clang it goes one level deep, and libbpf refuses calls into C++'s per-function sections. The build raises the inlining threshold.
- That `CAP_BPF` is enough. It is on Linux 7.3. Debian 12's 6.1, booted under QEMU, refuses the programs without `CAP_PERFMON` ("attempt to corrupt spilled pointer"), and loads them with it.

## A full file system

The table is a sparse file, so a first touch could raise SIGBUS. It is now reserved by `fallocate` in steps of 64 kB, one record ahead of need. Catching the signal was no option, since it can come in the middle of a record.
