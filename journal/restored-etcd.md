# Noticing a restored etcd

Nodes' ids are etcd's revisions, so an etcd restored from a snapshot gives ids out twice. The guard compared revisions, and
lapsed as soon as the restored one had caught up. Nodes that started after the restore had nothing to compare with.

| Option | Finding |
|---|---|
| etcd's cluster id | It is derived from the members' URLs and the cluster token, so a restore with the same settings should repeat it. Not tried. |
| Read everything at each reconnection, and compare | Sound, but the loss of one member would make 1,200 forwarders read the whole fabric during a site loss. |
| Check one key's present value | A key that the snapshot lacks looks like one that was since deleted. |
| **Read the last write that the node saw, at its own revision** | Chosen: one local read for each reconnection, and an exact answer. |

A node that finds either sign never uses etcd again, and sets a flag in the fabric's record, which stops the nodes that could
not have known.

An etcd that holds *no* record of the fabric is not shunned for good. That check cannot lapse, and a single member that was
started with an empty disk and the wrong flags would otherwise cut its nodes off until they restart.

What is left: if no node looks before etcd has both passed the old revision and compacted it away, or if no node outlives the
restore, nobody notices. In the second case no old id is in use in a forwarder, but an agent's kept table may hold one.
