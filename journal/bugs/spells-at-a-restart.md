# A restart gave a failing backend new connections

**Found by** a model-labelled tester. For 2 s after its agent's restart, a backend that had long failed its check served the clients who came back from a port that they had used there.

**Cause.** A failing backend keeps its tuples until the forwarders choose it no more. The table does not say since when it has failed, so those 2 s began again.

**Fix.** A backend that fails its agent's first check gets no such time. Until that verdict it does, or a restart would refuse whoever was on the way to a sound one.

**Cost.** If a sound backend fails that one check, the connections that were on their way to it are refused.

**Open.** The five minutes after which a drained backend gives up its tuples begin again too (`KnownIssueBackends`). No fix was tried: neither the table nor etcd records when a drain began.

**Test.** `Backends.OneThatFailsARestartedAgentsFirstCheckKeepsNoTuple`.
