# A new UDP flow was taken for late copies of its port's last one

Found by a model-labelled tester, as a regression. In an even split, about 4 in 1,000 sparse flows on reused ports had no answer until the repair.

**Cause.** To spare a tuple's next flow, an ingress counted no stay for packets whose IPv4 ids were among the 256 before the last one that it had tunnelled. A new socket draws its first id at random, and may fall among them.

**Fix.** An ingress keeps a fingerprint of each UDP datagram for 15 s: its tuple, mark, length and checksum. Only a datagram that has come before is a copy, and it is no part of any stay.
That also covers IPv6, steady copies, and older ones. A client with no IPv4 ids may send the same bytes again, so its datagram is a copy only the second time that it comes, and if the first was before the outage.

**Cost.** 8 MiB, and one more access to memory for each UDP packet in user space; the time was not measured. A client with no ids that repeats old bytes may be reset one packet later.
Beyond about a million datagrams in 15 s fingerprints are lost. The ids then decide as before, for the datagrams whose fingerprints may have been among them.

**Why no test saw it.** No drill has sparse clients on reused ports in a split, since such a drill meets known issues. The simulator has few, and one in 256 of those was hit: one run in 8,000 showed it, and had not been traced. A third of its reused IPv4 sockets now begin just behind their predecessors.

**Left.** Late packets that this forwarder has never seen, or that its kernel tunnelled, [look like a live flow's](forced-resets.md).

**Tests.** `ReusedPorts.ASparseFlowIsRefusedWhicheverIdsItDraws`, `ReusedPorts.AUdpFlowOutlivesLateCopiesOfItsTuplesLastFlow`.
