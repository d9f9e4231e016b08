# One small table for each shard

## The problem

A home holds up to tens of millions of votes, must copy a shard without missing one, and may not stall a packet for a
resize. The agent's table must also survive SIGKILL at any instruction.

## Options

The first two figures are from prototypes, at 30 million flows.

| Option | Numbers | Why not |
|---|---|---|
| One `absl::flat_hash_map` | 70 ns a look-up in batches; 44 to 56 bytes a flow | One resize moves everything, and finding a shard means scanning all. |
| One fixed array with linear probing | 37 ns; 64 bytes | Memory is taken at the start, in each of 1,200 processes. |
| **Linear probing in 4,096 arrays that grow by a third** | 32-byte slots, 60 to 80% full. [Performance](../docs/reference/performance.md) has its times. | Chosen. |

A shard is a 4,096th of the fabric's flows, about 15,000 entries at Kestrel's size. So a resize, a copy, an audit or a probe
can take a whole shard in one step, and none needs a cursor that survives a rehash. Losing a seat frees an array.

Deleting moves entries back, which a kill could tear. So the agent's records lie still in a mapped file, each made valid by
one last store, and its index is rebuilt at each start. That costs a second cache miss for each packet.

## Wrong guesses

- *The table's file can be anywhere.* With it on a disk, single agents stalled for 50 to 140 ms at 300,000 connections, most
  likely in the kernel's writing back; the machine was too busy to be sure. The drill now keeps it in memory, as `/run` does.
- *Tables for floods can be made when the first flood comes.* Clearing 6 MB in every forwarder at once put bystanders' p999
  at 114 to 139 ms on small virtual machines. Left for the kernel to clear a page at a time, it was 10 ms.
- *A route always beats its connection to the new site.* On Kestrel's links it can be 100 ms behind a young connection's
  packets, which set `fabric_delay_ms.p999` at 17 to 24 ms. Telling the waiting ingress as soon as the route came was not enough.
  Sending the packet on the vote alone would make strays. It now goes by way of the home in the host's site, which has the route: in a quiet pair of runs, p999 fell from 21 ms to 2.9.
