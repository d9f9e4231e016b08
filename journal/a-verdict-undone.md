# A site's new monitors undid its hosts' verdict

**Found by** a model-labelled tester. In two drills a site lost power and came back, and 4 and 15 quiet UDP flows were reset up to 90 ms late.

**Cause.** Those errors wait for their last moment, 1.75 s. The site had had its verdict at 1.2 s, but its new forwarders spoke before that moment, and listed the old hosts as never heard.
That made them only suspect again, until they were retired or the new monitors had listened for 1,150 ms. With hosts that stay dark, the simulator shows up to 2.8 s.
Earlier runs had missed it, since a simulated site's hosts start with its forwarders, and retire the old ones at once. The drills' histories fit this cause, but do not show the views.

**Fix.** Monitors that have never heard a host do not undo its verdict. Any word from the host does, and so does a gap in the views, in which it may have been heard. The errors still wait for their last moment.

**Cost.** A host that was cut off for over 1.15 s, and is still silent when its site returns with new forwarders, is treated as if the cut went on.

**Left.** Forwarders that are back after 0.7 to 1.15 s come before the verdict, and the resets then take up to 2.5 s: `KnownIssueDeadlines.ASiteWhoseForwardersAloneAreBackInASecondIsResetInTime`.
It is [a death that a second fault hides](doubt-is-no-death.md).

**Tests.** `ASitesForwardersReturnFirst.AndQuietFlowsAreResetInTime` fails without the fix. `AndHostsThatFollowInTimeKeepTheirFlows` guards the other half.
