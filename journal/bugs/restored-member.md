# A member that was restored from a snapshot went unnoticed

Found by a model-labelled review of 0.3.0. A watch that moved to another member skipped the checks of a reconnection. Nodes followed the restored member, missed a confirmed drain, and two hosts got one id.

A move now makes those checks. With that alone the mark went to whichever member answered first, which could be a healthy one, so it goes only to the member that gave the evidence.
A node that finds a member marked already keeps its watch where it is.

The cost: the nodes that found out use no member until they are restarted. A member that was restored with all that a node has seen, or whose history is compacted, passes that node's checks.
Test: `RestoredTest.AWatchThatMovesToItNoticesAndMarksOnlyThatMember`.

## Commands and claims

A model-labelled tester found that these still went to such a member unchecked, until a watch came by. A drain and a claim were confirmed and had no effect. After the mark, every claim failed there and never moved on.

A command has no history to compare. But a member that is restored alone has another cluster id, so commands and claims now take an answer only from the cluster that most endpoints are in.
If the endpoints that answer disagree and neither side has most of them, the request fails.

The cost: each command, and an agent's first claim, waits for a second endpoint, and for a second if most are silent. A restored member is still believed if it is the only one that answers the first request.
Tests: `StrayMemberTest`.

## Nodes that registered there

A model-labelled tester found that a node still registered at such a member, or followed it for good if the snapshot was fresh. Claimed ports then went to wrong servers.
When the operator removed the member, the node found its own writes missing at the healthy ones, and marked those. Every node with an unbroken watch then ended, and all players were reset.

Nodes now use the check too, and repeat it after each break of a watch, and for each claim and lease, which a tester saw confirmed by a member that had been forced apart. So that a start does not wait for another site, a member that lists three members or more, and one for each endpoint, is believed at once.
Clusters are compared by their members as well, since `--force-new-cluster` keeps the id. A node that had believed a lone member, and then finds that most endpoints are another cluster, marks nobody. It ends if it had registered there.

The first version refused a cluster whose members had changed while most endpoints were silent, and remembered for good that it had once seen another. A model-labelled tester showed both wrong: nodes never followed
a cluster that was forced down to one member, and all ended at the loss of one that had grown from one. A cluster that is believed for want of answers is now only a guess. It is checked again every 5 s, and the doubt ends once its history has passed at a proven one.

The cost: one request more to the nearest member, at each start and reconnection. While a cluster is a guess, a request waits up to a second every 5 s.
Refusing a lone member while the others are silent was not taken: a one-member cluster may be listed with addresses that are not in use yet. So a node that was cut off with a stray could still register there.
A node that finds most endpoints to be one cluster now records its id before it registers, and none registers at a guess with another id (`StrayMemberTest.RegistersNoNode...`). That costs one write, once.
What is left is a member that was forced apart, which keeps the id (`KnownIssueForcedApart`), or a snapshot from before that write.
Tests: `StrayMemberTest.ANodeRegistersAtTheOthers...`, `...ANodeThatHeardOnlyIt...` and `ResizedTest`.

## A member that was forced apart

**Open,** and no node can tell. Take three members, and run `--force-new-cluster` on the first. In one run the other two live behind a cut. In the other they have burnt, and this is etcd's own recovery.
A starting node gets the same answers from the first, and silence from the rest. It must register in the second run (`ResizedTest.ANodeFollowsAClusterThatWasForcedDownToOneMember`), and must not in the first (`KnownIssueForcedApart`).
A record of the members would not help, since it is outdated in both. Only a new step for the operator would, and a fabric that was recovered by etcd's manual would then admit no forwarder. The node ends once it hears the others.

## A member that did not list its peers

Found in a review of the check. A member that is forced apart keeps the cluster's id, and only its list of members shows it. If that list took over a second, the others were compared by id alone, and the member was believed.
A first fix waited longer, and refused a member that stayed silent. Its test then showed the same for a connection that is closed instead: a drain was confirmed and had no effect.

Now only a list counts, or the member's own refusal to give one. The cost: a member whose list is lost is passed over, after a second and two of its answer times.
Test: `ResizedTest.ACommandPassesByAMemberThatWasForcedApartAndDoesNotListItsPeers`, which fails without either fix.

## A stop that waited for the check

Found by a model-labelled tester. While a cluster was a guess, the check ran for up to a second and ignored a stop. A plain restart of an agent then took long enough to reset its players. It now ends at once.
Test: `OneMemberTest.ARequestStopsAtOnceWhileItsClusterIsBeingChecked`.
