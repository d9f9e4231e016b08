# One refused client made a handover refuse far newcomers

**Found by** a tester of this version's fixes, before its release.

**How it showed.** One address was over its limit of flows, and kept trying. Sites were 340 ms apart. In five handovers of the agent, 25 to 35 other UDP players were refused.

**Cause.** [A refusal now yields](refused-client-stayed-refused.md), so some tuple's floor is always fresh. The table keeps only the latest floor, and the successor took it for every tuple's. It rejected each round under way, and a second round was too late on long links.

**Fix.** A handover carries each tuple's floor, in a part of its own. Without that part, as from 0.6.0, the latest floor still counts for all. So it does after a restart.

**Tests.** `YieldsTest.StayEachTuplesOwnInAHandover` and `YieldsTest.OutlastAHandoverAfterARestart`.
