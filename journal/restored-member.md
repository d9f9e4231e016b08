# A member that was restored from a snapshot went unnoticed

Found by a model-labelled review of 0.3.0. A watch that moved to another member skipped the checks of a reconnection. Nodes followed the restored member, missed a confirmed drain, and two hosts got one id.

A move now makes those checks. With that alone the mark went to whichever member answered first, which could be a healthy one, so it goes only to the member that gave the evidence.
A node that finds a member marked already keeps its watch where it is.

The cost: the nodes that found out use no member until they are restarted. A member that was restored with all that a node has seen, or whose history is compacted, passes that node's checks.
Test: `RestoredTest.AWatchThatMovesToItNoticesAndMarksOnlyThatMember`.
