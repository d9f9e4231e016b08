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
Nodes do not use this check: their watches must come by to mark the member, and a start must not wait. Tests: `StrayMemberTest`.
