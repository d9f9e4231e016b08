# One host's old table marked a healthy etcd as lost

Found by a model-labelled review of 0.3.0. A table held an id, but not whose it was. An id above etcd's revision passed for proof of a restore, every node left etcd, and no command undid it.

- A table with another fabric's key is [refused](table-owner.md). `state_dir/identity` names the etcd that gave the id, and only that etcd can be marked on a table's word.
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

The cost: if every node that could mark a restored etcd is cut off from it for 20 s, those that have joined it go on. A node with a lone endpoint can still mark falsely,
if it started while that member was the stray, or the member was forced apart and kept its id.
Tests: `StrayMemberTest.AnAgentThatKeepsAnId...`, `...ANodeThatListsOnlyThatMember...`, `OneMemberTest.AFalseMarkEndsNoNode...` and `...ATablesMarkEndsNoNode`.
