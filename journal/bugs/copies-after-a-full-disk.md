# A node's copies of etcd stayed old after a full disk

**Found by** the tester of the operator's tools. An agent's disk was full during a `service apply`, and had room again soon after. A later restart without etcd stalled the new address's players.

**Cause.** The copies of the services, the drains and the blocks were written only when etcd changed.

**Fix.** A failed write is repeated twice a second, until it succeeds or a newer one replaces it.

**Cost.** None while the disk works.

**Test.** `AnAgentsOverrides.AreWrittenOnceTheDiskTakesThem`.
