# Model-labelled review: the silent watch, the new authority, restores and the drain's guard

No wrong answer was found, and one late case.

## Changed tests

Each row of [the list](../test-changes-0.5/etcd.md) was read beside its diff, but for the two rows about BIRD, of which only the list was read. They are as strict about the new rules.
The three deleted tests excused programs of 0.3.0, which cannot run beside this release. The stray-member tests now erase the record of members, which only restores the state that they need.

## Attempts

All ran real nodes, etcd and BIRD, in network namespaces or on loopback.

| Fix | Attempt | Result |
|---|---|---|
| A silent watch | One site's forwarder and agent behind a proxy that stops relaying, then a drain of that site | The route went after 3.5 s. A claim made meanwhile took effect at every site. |
| | The same with 4,000 claimed ports | **Late:** 31.5 s, since a node skips a check for each hundred keys. |
| The drain's guard | At both other sites: no IPv6 export, a filter on the one IPv4 route, the session disabled, the kernel protocol disabled, BIRD frozen | Each drain was refused, with the cause. |
| | The filter removed, the session enabled, BIRD killed and restarted | Each drain passed again. |
| An agent's restart after a restore | A drain lost to a snapshot, 30 later writes, a compaction, and three crashes of the agent | It kept the drain and marked etcd, and a new host was refused. |
| No false mark | A forwarder and an agent without etcd, while drains and a weight ended, a host with a claim left, a forwarder stopped and another was removed; then a compaction | Nothing was marked, and a new host joined. |
| The record of members | Two of three members removed within a second | A new host waited and named `etcd accept`, and joined after it. That is the stated price. |
| A new authority | A new authority and new client certificates, twice, without and with a reload | Every node had etcd 8 s later, and claims worked. |

Not run: `--force-new-cluster` itself, a lost first registration, a proxy that buffers, a router's own filter, and the checks' load at full scale.
