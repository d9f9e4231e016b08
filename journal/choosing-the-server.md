# Choosing the server

A game company's trial found the fabric fit for lobbies only: 25 of 90 players reached the server that their matchmaker chose, 92 of 300
a near one, and 20 of 30 changed server when their NAT changed their ports. Votes make any choice of host safe, so all three
cures are policy, in `home/host_choice`. The simulator draws each at random.

## Nearest

`scenarios/large/nearest.toml`, 3,000 connections on Kestrel's links, one run each on a busy machine:

| | anywhere | nearest |
|---|--:|--:|
| Wait at connect, p50 and p99 | 272, 573 ms | 197, 324 ms |
| Of the lost site's 505 players, those who went on | 422 | 0 |
| Connections reset | 511, in every site | 505, all the lost site's players |
| Slowest reset | 1,403 ms | 1,316 ms |
| Late | 0 | 0 |

As many are reset either way: `nearest` changes who. It takes the wide-area trip out of every packet's way (170 ms on average between
two of these sites, by arithmetic), but not out of the connect, which still waits for a majority.

A full host used to refuse, which was fine while load was spread evenly. With `nearest` it would refuse its own site's players while others
had room, so it closes at seven eighths of its table.

## Address affinity

| Option | Finding |
|---|---|
| Hash the address | Flows agree at any one moment. But any added server or changed weight moves some addresses, whatever the hash. |
| Shard the votes by address | The home would see all of an address's votes. But nodes must agree on shards, so the setting could never change on a running fabric, and a carrier's NAT would load one shard. |
| A made-up flow for each address, with a hold and votes | It would be copied and audited for free, but every prober, counter and drain would have to skip it. |
| **The hash, and a hint at the address's homes** | Chosen. Gates repeat the hint, so it needs no catch-up or release. A lost one costs affinity, never safety. |

It costs a hop inside the site for each new connection, and a message to each site for each flow every 32 s. For TCP a gate gives the hint only
once the client has answered, so forged SYNs fill no table. Lanes are ignored for such a service, since two ingresses must agree.
Through a NAT's rebinding, 30 of 30 sessions now keep their server.

## Claims

| Option | Finding |
|---|---|
| A vote for each port, by the rounds that connections use | No etcd at all. But every new connection would have to ask the port's home, and a home that had missed the claim would send players to the wrong server. |
| One key for each host, listing its ports | Nothing keeps two hosts from listing one port. |
| One key for each range | Overlaps need conditions on ranges of keys. |
| **One key for each port** | Chosen. A claim is one conditional write, which limits a range to 100 ports. |

Renewals stay in the agent, so etcd sees only changes. An etcd lease for each claim would have ended a live host's claims whenever etcd
was out of its reach.

`tests/control/claims_at_scale.py` runs three sites on loopback with 100,000 claims. In two runs on a machine with a load of 80, agents
made 250 and 229 changes a second, and every forwarder knew of each within 413 ms. A packet's way took 0.26 ms before and 0.27 ms
during that (p99: 3.7 and 4.1 ms; the first run's figures also timed the script's own threads). A forwarder needed 2.8 s to start, since it reads them all.

The price was found by arithmetic: nodes' ids are 32-bit revisions, and 250 changes a second use them up in 199 days. [That limit is gone](claims-and-revisions.md).
1,200 watchers were not tried.
