# A restored etcd gave a new host an id that was taken

Found by a model-labelled tester. Running nodes [notice a restore](../restored-etcd.md) and mark that etcd, but a host that registered first could get the id of one that etcd had forgotten.
At that one's address, as after a reboot, the forwarders took its empty table for the first holder's. It released that host's votes and admitted its UDP flows.

Every registration has a random nonce. A host with a blank table now shows its own to a forwarder of each site, and opens its gate when a quorum of sites has found the same one under its id.
Until then it admits nothing, releases nothing and lists nothing. Forwarders that outlived the restore never read that etcd again, so they never agree.

**The cost.** A new host takes players one wide-area round trip later, and none while most sites' membership lags behind its registration. A rebuild that needs its list waits as long. A kept table is not asked again.

**What it assumes.** Most sites' forwarders have not moved to the restored etcd. If they have, the fabric [has started anew](../fixed-ports.md#what-no-rule-can-stop).

| Not taken | Why |
|---|---|
| Ids from the wall clock, or with random gaps | They have 32 bits and an order. One wrong clock would use them up, and gaps only lower the odds. |
| The word of the host's own monitors | A site that boots during the restore has only forwarders of the same history. |
| A wait for the mark | A node that cannot reach that etcd leaves none. |

Tests: `PlayersTest.ANewHostWithATakenIdNeitherGetsNorFreesTheFirstHoldersFlows`, `RestoredTest.GivesANewHostNoIdAndNonceThatAreTaken`.
The simulator's hosts enrol when they join a running fabric.
