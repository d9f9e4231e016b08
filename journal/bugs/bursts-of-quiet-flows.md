# The news of quiet flows came in bursts

**Found** when a few more datagrams a second made `QuietFlows.WhoseErrorsAreLateAnywayKeepNoNewPlayerOut` fail. Its set-up, 25,000 short UDP flows a second at one host, already overloaded the forwarders in its last seconds.
They suspected each other and lowered their routes. Chance then decided how many flows were known to be quiet when the site died.

**Cause.** A second's flows lie together in the agent's table. The fuller the table, the shorter the part of a lap in which the sweep found them all quiet, and told their homes.

**Fix.** The gate queues that news, and sends 50,000 a second.

**Cost.** News of a larger burst comes later. What waits at a handover is lost until the homes' next audit, which only changes the order of resets.

**Failed.** To send fewer of the datagrams that had tipped the test. It still failed.

**Test.** The same one, which now also demands that no route is lowered in its set-up.
