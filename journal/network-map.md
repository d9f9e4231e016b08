# A map of networks

With nearest placement, claims or server ids, the hash chooses the panel but not the host. On 24 sites the median player then waited 128 ms for votes, beside a server in its own site.
Fewer copies do not help, since the panel is anywhere. So the client's network now chooses the shard. [The manual](../docs/operate/regions.md) has the results, which `experiments/regions.py` measures.

## The result

Drills of real processes in real time, three runs each, with the median wait in ms and the table channel's bytes for a connection:

| | No map | A map |
|---|--:|--:|
| 24 sites, three copies | | 23.0 to 23.2; 489 |
| 24 sites, five copies | 129.1 to 130.0; 1,336 | 26.9 to 28.6; 977 |
| Kestrel, three copies | 150.9 to 151.0; 536 | 76.9 to 77.0; 400 |
| The same, UDP over IPv6 | | 76.0; 432 |
| The same, TCP, with partners | | 6.0; 424 |

In virtual time, with a player's claimed server in any of the sites, the median fell from 63 to 4 ms on Kestrel's links, and from 57 to 8 on 24 sites. With one address opening 38% of the connections it was 73 and 16 ms.

## The floor

A silent client can be reset only if a second site knows of it before its server answers. So no design is quicker than one round trip to the nearest site, or to the second nearest if two losses are to close nothing.
On Kestrel's links that median is 72 ms, and the twin measures 73. Its own hops are 1 ms.

## Where the map lives

[Moves](moving-networks.md) have since taken the map's name out of the fabric's record, and its mark out of the agent's table.

Two nodes that differ on one tuple's shard could give it two servers, and an agent must serve from a kept table with no etcd.

| Option | Why, or why not |
|---|---|
| A file on every node, with its digest in etcd | The simplest, but each restart would parse up to a million lines, and changing a running fabric's map would need a second mechanism. |
| In the membership, with the other keys | Each forwarder would read it at each start, and save it with each change of etcd. |
| **Immutable parts under their digest, named by the fabric's record** | Chosen. A node reads them once and keeps a copy, and a forwarder's read of etcd goes round them. A later map is another digest and the next version. |

The record is written together with a new identity, so a node that has read an earlier one ends by the check that it makes anyway. An agent's table has 16 bits of the digest, in the upper half of its version, where earlier
releases refuse it. The map stores ranges and not prefixes, so two files that mean the same have one digest. It lists each site's shards by number, so a running fabric's first map can take the anchors as they are.

A startup forwarder may have no disk, and so no map. It fetches routes by shard, and would then ask the wrong sibling. So whoever fetches a route passes it to the home of its bucket.

## How many shards

The plan had 256 shards for each site, which 24 sites do not fit into 4,096. More shards would change the seatings, the ledger and the agent's table. So the sites share three quarters of them, and the anchors of the last quarter make
up for the weights. Hashed tuples keep their shards, and take their anchor from their bucket: by the shard, a mapped tuple of a hashed service would always go to its player's site.

## Buckets

What is searched for each packet stays indexed by the plain hash, so a later map need not move a route or a hold. A host must still list by shard. Each shard of a site takes a run of buckets, and the table keeps each
record's shard in 2 bytes beside the index, so a list reads 32 buckets of 4,096 on 24 sites and no other shard's records. With no map, 34 of 34 seeds gave the same digest before and after.

## The lookup

A longest-prefix trie was not needed. The prefixes are flattened into sorted ranges, with an index on the first 18 bits. IPv6 points were at first cut to 64 bits, which was wrong: NAT64 puts whole IPv4 networks below a /96.

A search with no branches, which was to let several lookups overlap, failed. In three alternating runs with a million networks a key took 57 to 89 ns against 74 to 117 for IPv4, but 624 to 864 against 350 to 372 for IPv6,
whose index does not narrow the search. The ingress hashes a packet first and looks it up only if it has no route, so open connections never meet the map.

## Who hears of a route

The plan was to tell only the panel and the host's site, of every mapped flow. In a twin of Kestrel's sites with claimed ports, 12,000 UDP flows, a site's loss and its players spread over the world, that made 203 flows late where none had been.
A moved datagram found no hint, and began a round that its own host's votes then denied. So now:

- A mapped flow is told to every site unless its host is at the anchor, or was placed nearby. That is the rule that TCP had.
- Outside the panel, a mapped datagram with no route is first passed to the anchor, and starts a round only if it comes back.

That left none late. On 24 sites, four such losses left nobody late with a map, and one TCP connection without. The price is a second round trip for a wrongly mapped new flow. Seed 106451 then refused one with address
affinity, which spends two more, so such services keep their hints everywhere.

Passing it and starting the round at once was not built. It would spare a wrongly mapped flow a round trip, but each displaced flow would run a round during the storm, and its next datagrams would wait behind that round.
