# A site's loss after UDP churn made the live flows' resets late

Found by a model-labelled review of 0.3.0. After two minutes of 20,000 short flows a second, the homes reset 787,000 ended flows for 625 live ones, and 129 of those were late.

**Cause.** An ended UDP flow keeps its votes for 300 s. All of a dead site's flows waited for the last moment, and then in one line.

**Fix.** The gate tells the homes when a flow has been quiet for longer than it was active: 2 s at least, 20 s at most. A home takes up 20,000 such flows in time, and the
rest after the others' deadline. A long line also begins to move earlier, by up to 225 ms, but never before the router has had its 1.5 s.

**Failed.** A fixed 20 s left 133,000 ended flows in the line, and 43 to 77 live ones late.

**Cost.** One more message to each home for every UDP flow, and two for each long pause.

**Left.** A flow that has ended looks like one that pauses, so beyond that allowance a pausing flow's error is late: `KnownIssueQuietFlows.AllAreResetInTimeHoweverMany`.

**Tests.** `SiteLossAfterChurn.TheLiveFlowsDoNotWaitInLineWithAllTheEndedOnes`, `Decision.ADeadSitesSilentFlowsBeginToEndEarlierIfTheyAreMany`.
