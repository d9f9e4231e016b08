# A cut link was not bypassed to an agent that had no membership

**Found by** a campaign of the simulator (seed 740000520), where it was first laid to a site's removal.

**How it showed.** A site had no forwarder, and its link to a second site was cut. Its agent restarted. The second site then reset that host's TCP clients, though a third reached both.

**Cause.** With no monitor in a site, only its hosts' beats tell another site that the link to them is whole (`Beat::reply`). An agent that had not read etcd sent its beats by another branch,
which left that out. So no site was known to reach the host, and no way round was chosen. A removed site's agent is one such. So is any that restarts while etcd is out.

**Fix.** Both branches set the field, in the one function that sends the beat.

**Cost.** None.

**Test.** `TwoFaults.ACutToASiteWithNoForwarderIsBypassedThoughItsAgentsLackEtcd`, which removes no site.
