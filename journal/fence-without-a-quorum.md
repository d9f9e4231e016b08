# Ninety seconds with no quorum

**Found by** a model-labelled tester. With the forwarders of two sites of three stopped for 100 s, every host reset every connection, though the third site was serving them all.

**Cause.** A host stops for good after 90 s in which the witnesses' monitors have not heard its site. To the host, that is the same as a majority beyond a cut that is about to retire it, and then to give its tuples to other servers.

**Open.** An agent that still reaches etcd could tell the two apart, by a linearizable read of its own registration. That changes rule 10 and the model, and was not tried.

**Test.** `KnownIssueFence.OpenConnectionsOutliveMinutesWithNoQuorum`.
