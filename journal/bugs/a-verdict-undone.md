# A site's new monitors undid its hosts' verdict

**Found by** a model-labelled tester. In two drills a site lost power and came back, and 4 and 15 quiet UDP flows were reset up to 90 ms late.

**Cause.** Those errors wait for their last moment, 1.75 s. The site had had its verdict at 1.2 s, but its new forwarders spoke before that moment, and listed the old hosts as never heard.
That made them only suspect again, until they were retired or the new monitors had listened for 1,150 ms. With hosts that stay dark, the simulator shows up to 2.8 s.
Earlier runs had missed it, since a simulated site's hosts start with its forwarders, and retire the old ones at once. The drills' histories fit this cause, but do not show the views.

**Fix.** Monitors that have never heard a host do not undo its verdict. Any word from the host does, and so does a gap in the views, in which it may have been heard. The errors still wait for their last moment.

**Cost.** A host that was cut off for over 1.15 s, and is still silent when its site returns with new forwarders, is treated as if the cut went on.

**Tests.** `ASitesForwardersReturnFirst.AndQuietFlowsAreResetInTime` fails without the fix. `AndHostsThatFollowInTimeKeepTheirFlows` guards the other half.

## Forwarders that return before the verdict

Back after 0.7 to 1.15 s, they began the count again, and the resets took up to 2.5 s.

**Fix.** A host that fell silent with its site is dead after 1.5 s, if a quorum has been in sight all along, and the site's new monitors have spoken for 200 ms without ever hearing it.
Until the site's return the other sites would have heard its beats, and after that its own, so somebody has listened for the whole time. This is not the [doubt that became a death](doubt-is-no-death.md): a host that was in trouble before its site gets no such verdict.

**Cost.** A host that serves through a cut of its site of up to 1.15 s, and then stalls until 1.5 s just as all its monitors restart, loses its clients. Nothing tells that from a site's death.

**Large sites.** A sweep showed that neither fix worked with over 48 hosts in the site: up to 2.9 s. Their list comes a round trip after the monitor's first report, and meanwhile every host passed for alive.
Now a host keeps its state until a whole list covers it.

**Tests.** `BeforeItsVerdictAndItsFlowsAreResetInTime` and `AndTheFlowsOfItsManyHostsAreResetInTime` fail without these. `BeforeItsVerdictAndHostsThatFollowKeepTheirFlows` is the guard.
