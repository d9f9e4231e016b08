# Sites whose first forwarders are dead

**Found by** a model-labelled tester. With forwarders 0 to 11 dead in two sites, those sites never heard each other again. With three there was no quorum, and after 90 s every host reset its players.

**Cause.** A monitor looked for another site's monitors only among its first 12 registered forwarders, and a dead forwarder stays registered.

**Fix.** It also reports to the first three that live. If the site is silent it takes the first three that are seated, and four more of the rest with each beat, since etcd may be down.
No other list of candidates has a fixed end: a node's walk to its monitors, the calls to a silent site's hosts and the choice of relays all skip the dead or take turns.

**Cost.** Up to seven more reports a beat to a silent site of over 12 forwarders.

**Tests.** `DeadRacks.*`.

## A second SYN that was taken for a first

**Found by** a model-labelled tester. When a site's first 9 to 12 forwarders died together, a few clients connected only at their third SYN, after 2.1 s.

**Cause.** With every monitor gone, the survivors had no view for over a second, and dated the failure from the next one. A SYN that came then seemed to have no lost forerunner, and was left for its repeat.

**Fix.** 200 ms without a view count as a failure that may have lost SYNs. **Test.** `DeadRacks.TakeNoClientsSecondSynForItsFirst`.
