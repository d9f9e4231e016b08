# A site's loss after UDP churn made the live flows' resets late

Found by a model-labelled review of 0.3.0. After two minutes of 20,000 short flows a second, the homes reset 787,000 ended flows for 625 live ones, and 129 of those were late.

**Cause.** An ended UDP flow keeps its votes for 300 s. All of a dead site's flows waited for the last moment, and then in one line.

**Fix.** The gate tells the homes when a flow has been quiet for longer than it was active: 2 s at least, 20 s at most. A home takes up 2,000 such flows at once, more whenever no probe is due and it is not behind, and the
rest after the others' deadline. Their timers yield to all other cases. A long line also begins to move earlier, by up to 225 ms, but never before the router has had its 1.5 s.

**Failed.** A fixed 20 s left 133,000 ended flows in the line, and 43 to 77 live ones late.
A fixed allowance of 20,000 quiet flows was too few for a quick forwarder: in a drill with 80,000 that had only paused, 33,793 errors were late, and now none is.
It was also too many for a slow one, which fell so far behind that it lowered its route, and then had to put off every error.

**Cost.** One more message to each home for every UDP flow, and two for each long pause.

**Left.** A flow that has ended looks like one that pauses, and no error may leave before 1.5 s. Beyond what the forwarders can send in the rest of the 2 s, a pausing flow's error is late: `KnownIssueQuietFlows.AreResetInTimeThoughTheForwardersAreTooSlow`.

**New players.** A model-labelled tester saw 2.5 million ended flows keep new players out until 7.5 s after the loss. Once the deadline had passed, the homes looked them all up at once, and each other's inboxes fell behind.
Those late flows are now taken up only while the forwarder has under 1,024 lookups open and is not behind. The cost: their errors come later still over long links, about 1,000 each round trip, and wait while a flood keeps that many lookups open.
A client that sends is told at once, as before. Test: `QuietFlows.WhoseErrorsAreLateAnywayKeepNoNewPlayerOut`.

**Tests.** `SiteLossAfterChurn.TheLiveFlowsDoNotWaitInLineWithAllTheEndedOnes`, `AllAreResetInTimeHoweverMany`, `Decision.ADeadSitesSilentFlowsBeginToEndEarlierIfTheyAreMany`.
