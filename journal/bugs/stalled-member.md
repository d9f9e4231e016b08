# A member of etcd with a hung disk froze its nodes' membership

Found by a model-labelled tester. One follower's writes hung, while etcd kept its leader and its majority. That site's forwarders went on sending a claimed port's players to other servers, and new players to a drained host, under a healthy status.

A silent watch was checked with a read that needs only a leader. Such a member believes in its leader for ever, and answers from memory.
The check now needs a quorum, so only a member that has applied every confirmed write answers it. A watch that speaks is checked too, every fourth second, since it may be far behind.

The cost: each node's check, once a second, takes a round to etcd's leader. A member makes one such round for all the reads that wait. It was not measured with a large fleet.
Test: `StalledMemberTest.AWatchLeavesIt`, with a stand-in for the hung disk. The tester's run, which holds up a real member's writes, passes too.
