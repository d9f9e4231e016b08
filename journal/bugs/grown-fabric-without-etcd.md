# In a fabric that had grown from one site, restarts without etcd reset a host's players

**Found by** a model-labelled tester. The first site's files listed only that site, as the manual allows. With etcd down, its forwarder and then its agent restarted, and all of that host's players were reset.

**Cause.** A node dropped datagrams from sites beyond its list. The list grew only by etcd, or by a message from a site that was on it already.

**Fix.** Until a node has heard the fabric's list, an authentic datagram's site lengthens its own. The first list that it hears replaces that, as it replaced the file's.
A copy of the list in `state_dir` would not have helped a forwarder that has lost its disk.

**Cost.** None.

**Test.** `AGrownFabric.KeepsItsPlayersThoughTheFirstSitesNodesRestartWithoutEtcd`.
