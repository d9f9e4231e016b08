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

## A second restore

Found by a model-labelled tester. Each node marked etcd once, and then left it. A second restore took the mark away, restarted forwarders joined, and UDP flows reached a second server.
Such a node now looks once a second, and marks again if etcd lacks its history. A record that was written after the mark is an operator's `unmark`, and stands. The cost is two requests a second from each of those nodes.
Test: `RestoredTest.ASecondRestoreIsMarkedTooButAnOperatorsWordStands`.

## A raised and compacted revision

Found by the same tester. Newer releases of etcd can do both as they restore. The last write could then not be read, no node noticed, and a newer host's players were reset.
If it is compacted, a node now compares the revisions of the membership's keys with those that it has seen. A key that is older proves a restore. So does a host that has gone with no later fence or tombstone;
but somebody may have deleted that key by hand, so such a mark ends no node. The cost is a list of those keys at each reconnection to a quiet, compacted etcd.
Tests: `RestoredTest.*ThoughTheRevisionWasRaisedAndCompacted`, and their twin `OneMemberTest.AHostThatEndedInACompactedPast...`. The real flags were not run: puts and a compaction stand in.

## Lost drains, weights, claims and deletions

That comparison passed over keys that had gone, and over the claims. But the fabric erases no drain, seating or fence of a registration, and erases a weight or a claim only after a write of a fence.
So a node now misses those too. Of the claims it keeps only the last, since a restore that has lost any has lost that one. Release 0.3.0 erases empty records, so this begins once the fabric's record bars it.

A model-labelled tester found a false mark in the first version: it still missed the last claim after seeing an agent of 0.3.0 release it, with no fence. A claim now counts only if its host ran a later release when it made it.

The cost: up to five more reads at such a reconnection. Whoever deletes one of those keys by hand, while a node is away and etcd compacts, causes a mark that ends no node.
Tests: `RestoredTest.ALostDrain...` and `LostWriteTest`, which has the twins.

## What is left

After a compaction, a restore that has lost only forwarders' first registrations is not noticed (`KnownIssueLostWrite`). Missing those too was tried, and taken back: a key that was deleted by hand leaves etcd in the same state,
and `OneMemberTest.ADeletionThatWasCompactedAwayIsNotMissed` demands that nodes follow it. Such a forwarder ends, and registers anew.
No restore is noticed if no node outlives
it. No old id is then in use in a forwarder, but an agent's kept table may hold one.

An agent that restarts before the mark, with an id that the snapshot has, takes the snapshot's drains and weights for its own. The forwarders keep the newer ones, so that matters among the backends of one host.
A model-labelled tester suspected it, and `KnownIssueLostWrite` shows it. No fix was tried; `state_dir` would have to record the last write that the agent has seen.
