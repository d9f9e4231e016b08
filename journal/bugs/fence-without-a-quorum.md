# Ninety seconds with no quorum

**Found by** a model-labelled tester. With the forwarders of two sites of three stopped for 100 s, every host reset every connection, though the third site was serving them all.

**Cause.** A host stopped for good after 90 s in which the witnesses' monitors had not heard its site. To the host, that was the same as a majority beyond a cut that is about to retire it, and then to give its tuples to other servers.

**Fix.** Only etcd can retire a host, so a host that is out of touch for 30 s asks etcd. It marks its registration with a *lease*, and then stays up for 80 s from each read through the leader that still finds it registered. It admits nothing meanwhile.
A steward retires a silent host after 120 s as before. But if that host has had a lease since its silence began, it may still run, as after an operator's word. It stops when it reads of that, or when its lease runs out.

The mark is a count. With a flag, a host that had come back and given up its lease could be counted as stopped by a steward's write that was still on its way: the model's `NO_COUNT`.

**Cost.** Two writes to etcd for each host and outage, and a read every 20 s. A host that dies while it has a lease keeps its tuples closed for 120 s longer. One that reaches only etcd is retired after 120 s, where it used to stop after 90.

**Left.** A host that has neither a quorum of sites nor etcd's leader for 90 s still stops, as when two sites of three lose power: `KnownIssueFence.TheLastSiteKeepsItsConnectionsWithoutEtcd`.
Its twin is `Fence.AnIsolatedSitesHostStopsBeforeItIsCounted`, in which the others give its tuples away. To serve on there risks a second server, and to hold the connections in silence leaves their players hanging.
Where etcd and most sites' forwarders are down but all hosts hear the rest, no twin is known. Only the forwarders' word would have to stand for a lease there, and a site that is divided could give it falsely.

**Tests.** `Fence.*`, of which the first failed before, `RegistryTest.SilenceIsNoProofThatAHostWithALeaseHasStopped`, and `spec/fence.pml` with seven planted bugs.
