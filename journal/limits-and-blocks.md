# One noisy address

**The problem.** One address opened 2,000 UDP flows a second to one game for 30 s, on tables of 20,000. Every new UDP player of another game was still refused a minute later, and `status` was green.
Now the address stops at 15,600 flows a host, 30 of 30 such players get in, and `status` names the address.

## The default

| Option | Verdict |
|---|---|
| A fixed default, such as 256 flows and 50 a second | A carrier's NAT meets it, and so does a load test from one machine. Any figure high enough for them fills a small table. |
| A default share for each service | A large game would be refused beside a small one's empty half, and its own players are still shut out. |
| Refuse an address that has more of a crowded table than is free | Chosen. It needs no figure from the operator. With k noisy addresses, at least one part in k + 1 of the room stays free, up to a sixth. |

A table is crowded at five sixths. That is as late as it can be while staying under seven eighths, where a host stops taking players for `placement = "nearest"`.

The hosts' tables were the first thought, but not enough. With three hosts and one forwarder a site, TCP fills the homes when the hosts are a third full. So a round's runner applies the same rule to its votes.
An address that never replies takes the gate's places for unconfirmed flows long before the table is crowded. Refusing it there would have cut a one-way load test from half of a table to 28%, so its flows only stop counting against others.

## Counting

The roofline for a table with room is no work and no memory.

| Option | Cost with room |
|---|---|
| An exact count for each address | A cache miss at every opening and ending in seven tables, and about 16 bytes a connection in each (estimated) |
| A sketch of 4,096 counters | 14 hashes and additions a connection, and a hook in every path that drops a vote (estimated) |
| A sample of 1,024 entries, drawn only while the table is crowded | One comparison in each of two tables. Chosen. |

Callgrind counted the instructions of three forwarders and three agents in one process, for 4,000 TCP openings on top of 52,000, and then for 50,000 packets. The totals include the harness's own work, and a lookup for each opening, since its clients answer in no time. So go by the differences.

| | Instructions for an opening | For a packet | Heap |
|---|--:|--:|--:|
| Before | 57,840 | 3,280 | 129.01 MB |
| With no limit set | 58,100 | 3,285 | 129.08 MB |
| With all four limits set | 59,400 | 3,620 | 138.64 MB |
| Every table 90% full: before, and now | 57,590 and 59,180 | 3,281 and 3,283 | 19.50 and 19.83 MB |

No vote, hold or route has grown. Of the 9.6 MB with limits, 6 are the buckets of six nodes.

`flows_per_address` must be exact. Hooks on a hold's end would have counted a closed connection for 20 s, and a forged SYN for 145 s. So the holds of such services are counted afresh once a second.

## Rates

A route in the kernel fills its cache line, so a bucket for each flow would double that table. But a full bucket needs no record. One table of 65,536 buckets has only the flows that are in debt, by their whole hash, and a flow that finds no place passes.
Among 100,000 flows at their limit, none lost a packet, and a noisy one got exactly its allowance.

Packets are dropped at the ingress, before any sender has counted them. At the gate they would have needed an exception in each check for loss and for firewalls.
The card, the TUN device and the process may each see the same packet, so each has buckets of its own.

## Blocks

Blocks and services are sorted ranges, searched by the same code in the kernel and the process. The kernel's LPM trie would have needed a twin in user space. 4,096 blocks compile in 0.6 ms.

| The card's program, for a packet with no route, on a busy machine | ns |
|---|--:|
| No rule | 58 |
| Another network is blocked: one block, and 4,096 | 78 to 101, and 84 to 130 |
| Dropped for a block | 96 to 99 |
| Dropped for its rate | 114 |

Dropping every blocked packet would be a wrong answer in waiting: after 300 s the flow's hold would end, and after the block its client would reach another server.
So one datagram a second goes on to the gate, which renews the hold and delivers nothing. The same trickle lets new connections be refused.

A gate does not itself refuse for a limit. The tuple's next datagram may be admitted while the error is on its way, so the ingress refuses, behind the bars that it raises for any UDP refusal.
