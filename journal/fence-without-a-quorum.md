# Ninety seconds with no quorum

**Found by** a model-labelled tester. With the forwarders of two sites of three stopped for 100 s, every host reset every connection, though the third site was serving them all.

**Cause.** A host stops for good after 90 s in which the witnesses' monitors have not heard its site. To the host, that is the same as a majority beyond a cut that is about to retire it, and then to give its tuples to other servers.

**Open.** Two ways out were thought through, and neither was built.

| Way | Why not |
|---|---|
| A fenced host keeps its holds, passes nothing, and goes on if it proves not to be retired. | Its players hang in place of being reset. And no read proves that: a retirement may be on its way to etcd, and commit just after the host has gone on. |
| A host that reaches etcd renews its own registration, and a retirement is conditional on no renewal. | That is sound, and keeps the players served. But a host that reaches etcd and no forwarder would never be retired, and would hold up rebuilds for good. It also changes rule 10, etcd's values and the model. |

**Test.** `KnownIssueFence.OpenConnectionsOutliveMinutesWithNoQuorum`.
