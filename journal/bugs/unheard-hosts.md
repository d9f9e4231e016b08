# A startup forwarder reset the clients of a host that it had never heard of

**Found by** seed 400023775, and then by the check of the promises, which needed no overlap: etcd is down, one agent restarts, and any time later every forwarder reboots. 0.5.1 had it too.

**Cause.** A startup forwarder resets a stuck client with no route once "every host" has been asked. It did not check that it knew them all, as its refusals of UDP flows do.
A host was missing in three ways. Its heartbeats were ignored because it had no membership. It sent none, since without one it knows only its own monitors. Or the forwarder's own membership was too old, which a test written for this fix showed.

| Option | Outcome |
|---|---|
| List a host whose heartbeats name no membership. | Done. It serves the clients at that host's own monitors, but no other site hears it. |
| Count a search only while the hosts are known to be complete, at the newest revision that anybody has named. | Done. It covers all three. |
| Let startup forwarders introduce such hosts to each other. | Not built, since it changes the protocol. It would serve the other sites' clients too. |

**Cost.** A host that died with the forwarders is never heard either. Its TCP clients were reset after 5.5 s, and now wait for etcd. They could not have connected again before that.
The known issue `host-unknown-after-reboots` has become a hang.

**Tests.** `NoEtcd.NorAreThoseOfAnAgentThatHasRestartedToo` and `NoEtcd.NorAreThoseOfAHostThatTheirForwardersMembershipLacks`. Both had a wrong reset before.
