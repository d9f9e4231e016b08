# Three restores of etcd that went unnoticed

Release 0.4.0 listed each as a known issue with an expected failure. [Its](restored-etcd.md#what-is-left) [journal](bugs/restored-member.md#a-member-that-was-forced-apart) showed for two of them that a harmless run looks the same.
That was true, but a wrong answer ranks above a refusal, so the harmless run now pays.

## A member that was forced apart

`--force-new-cluster` keeps the cluster's id, so a starting node that heard only that member registered there, while the other two gave out the same ids.
The fabric now records the ids of etcd's members. No node registers while most of those are missing from the list of the member that answers, until `flowfabric etcd accept`.

| Option | Finding |
|---|---|
| Refuse only a cluster that is a guess | A node with one endpoint has nothing to compare, and a member that was forced apart and has grown to three again is no guess. Both would register. |
| Update the record only at registrations | Two members that were replaced a year apart, with no start between, would bar the next forwarder. |
| **Every forwarder asks for the list each 3 s, and records a change that leaves at least half** | Chosen. It shares the thread that asks for alarms. |

Exactly half may be missing, since half are no quorum. The costs: one step after etcd's own recovery, one more request at the start of a node with one endpoint, and one request each 3 s from a forwarder.
Running nodes, commands and claims still use a lone member that answers, as before. Tests: `ResizedTest`.

## An agent that restarted before the mark

It took the snapshot's drains for its own. `overrides.json` now also has the last change to the two keys that overrides come from, and the next process checks etcd's history against those as a running one would.

Recording the newest write of any key was not taken: the agent would sync a file for each forwarder's registration. These two keys change only when that file is written anyway.
A write that came from a guessed cluster is not recorded, since it would mark the healthy one. The record is dropped once etcd is marked, or each restart would undo `etcd unmark`.
The end of a site's drain is a deletion, which a read at an old revision cannot show. So an inherited record is always compared key by key too. Tests: `RestartedAgentTest`, each with and without later writes and a compaction.

## A lost first registration

Whoever removes a forwarder already wrote a fence. A forwarder's key that has gone with no later fence now marks etcd, as a host's did. So does a drain of a site's servers that has gone with no later write of the site's drains.
The cost: deleting such a key by hand, while a node is away and etcd compacts, marks etcd too. That mark ends no node, and `etcd unmark` clears it.

The exceptions for programs of 0.3.0, which wrote no fences, are deleted. Those programs refuse a fabric that 0.4.0 has run.
