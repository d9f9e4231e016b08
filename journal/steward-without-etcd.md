# A steward without etcd left its seats empty

Found by a model-labelled tester. Only a site's first forwarder lost etcd, and a sibling restarted. Its seats stayed with the dead process, `status` said that a site could be lost,
and the loss of one refused a third of new connections.

- The first live forwarder led, whether or not its writes arrived. The site's other monitors now write a change that they have wanted for 1 s.
- That was not enough: seats that went to the forwarder without etcd stayed unfilled, since with no traffic nobody told it. It now asks a better informed peer about 64 shards each second.
- A site's view leaves out dead homes, so `status` also requires that every seat has a holder that is neither dead nor replaced. It asks the forwarder that has read furthest in etcd.

The cost: while etcd is slow, up to three forwarders of a site try one conditional write.
Tests: `Steward/WithoutEtcd` and `Steward.ASiteWithADeadForwarderInItsSeatsIsNotSaidToVote`.

## Still open

A site whose three monitors all lack etcd moves no seats: `KnownIssueSteward.ASiteWhoseMonitorsAllLackEtcdGoesOnVoting`.

With address affinity, a forwarder without etcd refuses some new clients after its siblings restart in turn. A model-labelled tester saw up to 4% refused, for 30 s.
By reading, it sends `Place` to a holder that is gone, and no answer corrects it, so it heals only as it asks about each shard in turn. In the script, nobody is refused with 256 shards or without affinity:
`KnownIssueNoEtcd.AForwarderPlacesAddressesAfterItsSiblingsRestart`.

`status` now errs the other way. A forwarder without etcd cannot know that it has heard of every new seat, so its site is not counted as voting, and `status` may deny a quorum that serves.

The waits before a host is retired and forgotten are timed in the stewards' memory, and begin again if all of them restart. `KnownIssueSteward` shows both. A time in etcd would have to trust wall clocks,
and a wait that ends early gives a second server.
