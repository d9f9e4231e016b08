# One host's old table marked a healthy etcd as lost

Found by a model-labelled review of 0.3.0. A table held an id, but not whose it was. An id above etcd's revision passed for proof of a restore, every node left etcd, and no command undid it.

- A table with another fabric's key is [refused](../table-owner.md). `state_dir/identity` names the etcd that gave the id, and only that etcd can be marked on a table's word.
  The first attempt let no kept table mark anything, and so missed a restore that no process had outlived. That is still so for a table of 0.3.0, until its agent has once read etcd.
- A node that has only seen the mark keeps asking, and comes back after `flowfabric etcd unmark`. One with evidence of its own stays away until it is restarted.
- Claims and releases fail at a marked etcd. A model-labelled tester found that they were confirmed there, to no effect.

The same tester found the opposite fault: an *emptied* etcd was not marked, so restarting nodes founded a second fabric with the same key, and UDP flows reached a second server.
Now a process that has followed the fabric marks an etcd that has lost it, or has begun again with its key. A node with a kept id founds nothing, and neither does a starting forwarder that hears the old fabric.

The tester then showed that forwarders which had been waiting for etcd were quicker than the mark. A starting forwarder now does not register while etcd is behind a revision that it has heard of.
A new host hears nothing, and can still register in the second or two before the mark. A restore breaks every watch, so a node that sees the mark on its first watch has come after the loss: it ends, and discards its table.
Making every start wait for the mark was not taken, since a forwarder's start after an election in etcd has a deadline.

The cost: to begin again with the same key, every old node must really have stopped. Tests: `OneMemberTest.ATableFromAnotherEtcdMarksNothing`, `...FalseMarkIsCleared`, `...ConfirmsNoClaimOrRelease`, `RestoredTest` and `EmptiedTest`.

## One node's false mark ended the whole fabric

A model-labelled tester found two ways. An agent kept an id from a member that was restored alone, and restarted. Or its file listed only that member, which was then replaced.
Either took the healthy etcd for the restored one, and marked it. Every node whose watch had never broken then ended, and the agents discarded their tables.

- `state_dir/identity` now says if the id is from [a guess](restored-member.md). Such an agent marks nothing, and ends if a proven cluster lacks its id.
- Another cluster id behind a lone endpoint is a guess too.
- A mark ends only the nodes that registered in the last 20 s, and none if it rests on a table alone. Any other false mark now costs only etcd's use, until `etcd unmark`.

A node with a lone endpoint that started at the stray still marked its replacement. It now expects the cluster that the stray's own record names, so the stray is a guess, and the node ends instead.
It can still mark falsely if the member [was forced apart](restored-member.md#a-member-that-was-forced-apart), or its snapshot has no such record, as when no node's file lists two endpoints.
Tests: `StrayMemberTest.AnAgentThatKeepsAnId...` and `...MakesNoNodeThatHasKnownNoOther...`, `LoneEndpointTest`, `OneMemberTest.AFalseMarkEndsNoNode...` and `...ATablesMarkEndsNoNode`.

## Nodes that joined behind a cut

A model-labelled tester found that those 20 s also ran while every node that could mark was cut off. A site that had joined a restored etcd then went on with other nodes' ids, and reset their players.
They now begin when a quorum of sites knows the node: when an agent's gate opens, or their reports show that they have read a forwarder's registration.
The first version waited for the forwarder's route to stay preferred, so a false mark ended one that had been drained since its start. Tests: `test_a_late_mark_ends_...`.

From the links' return until the mark, such a forwarder still reset up to 4 of 48 players. The other sites' votes named a host whose id its revision had passed, and which it did not list: so it took the host for retired and forgotten.
A host's absence is now proof of its death only once a quorum of sites has read the forwarder's registration. Until then, "every host has denied it" counts for nothing either, while a site in sight has not.
Verdicts and tombstones count as before.

The cost: a forwarder that starts while most sites cannot read etcd leaves a forgotten host's clients waiting. In the restored case the newer hosts' players wait at that forwarder until the mark ends it.
Its route was not lowered, since every start beside a lagging etcd looks the same. An expected failure had demanded that it get no such membership at all, but a fabric that never had the host looks the same to it.
Tests: `RestoredEtcd`, with both runs.

**Still open** if the forwarders of most sites have joined it before any mark (`KnownIssueRestored`). To them it looks like a host that was retired while one site could not read etcd.

## A member that was restored twice

The same tester made a node with a lone endpoint mark the healthy etcd. The client that looks for a second restore was new, and took the stray for the cluster that it had begun with. It now inherits that cluster's id.
Test: `LoneEndpointTest.NorIfItWasRestoredAgainBeforeThat`.
