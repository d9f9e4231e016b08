# A removal and a drain together left no backend

**Found by** the tester of the operator's tools. Both commands exited with 0, and every new player was refused.

**Cause.** `site remove` wrote its drains with no premise.

**Fix.** It takes the premise of [the one judge](last-exit-site.md), as a drain does.

**Cost.** The later of two such commands looks again.

**Test.** `RacingCommands.LeaveAWayInAndABackend` runs each pair of six guarded commands, with the second reading before and after the first has written.
