# A steward without etcd left its seats empty

Found by a model-labelled tester. Only a site's first forwarder lost etcd, and a sibling restarted. Its seats stayed with the dead process, `status` said that a site could be lost,
and the loss of one refused a third of new connections.

- The first live forwarder led, whether or not its writes arrived. The site's other monitors now write a change that they have wanted for 1 s.
- That was not enough: seats that went to the forwarder without etcd stayed unfilled, since with no traffic nobody told it. It now asks a better informed peer about 64 shards each second.
- A site's view leaves out dead homes, so `status` also requires that every seat has a holder that is neither dead nor replaced. It asks the forwarder that has read furthest in etcd.

The cost: while etcd is slow, up to three forwarders of a site try one conditional write.
Tests: `Steward/WithoutEtcd` and `Steward.ASiteWithADeadForwarderInItsSeatsIsNotSaidToVote`.

## Four more of the kind

| How it showed | Cause | Fix, and its cost | Test |
|---|---|---|---|
| A site whose three monitors all lacked etcd moved no seats. | Only monitors stood in. | Every forwarder does, after 2 s more. While etcd is slow they all try one conditional write. | `Steward.ASiteWhoseMonitorsAllLackEtcdGoesOnVoting` |
| With address affinity, a forwarder without etcd refused up to 4% of new clients for 30 s after its siblings restarted. | It sent `Place` to a holder that was gone, and nothing corrected that. | With such a service, any news of a seat that etcd has not confirmed in 250 ms makes it ask about all shards: 4,096 messages. | `NoEtcd.AForwarderPlacesAddressesAfterItsSiblingsRestart` |
| `status` did not count such a site as voting. | The forwarder cannot know that it has heard of every new seat. | Its heartbeat has a digest of the seats in which it has caught up, and a monitor with etcd checks that. Only `status` reads the result. | `Steward.ASiteWithOneForwarderWithoutEtcdIsSaidToVote` |
| Nor did it count a site whose monitors all lacked etcd. | None of them had the seating to check the digests against. | They report the digests' total, and the forwarder that `status` asks checks that. It costs up to 5 bytes in a report, and in a view for each site. | `Steward.ASiteWhoseMonitorsAllLackEtcdIsSaidToVoteOnceItsSeatsAreFilled` |
