# A new UDP flow was taken for late copies of its port's last one

Found by a model-labelled tester, as a regression. In an even split, about 4 in 1,000 sparse flows on reused ports had no answer until the repair.

**Cause.** To spare a tuple's next flow, an ingress counted no stay for packets whose IPv4 ids were among the 256 before the last one that it had tunnelled. A new socket draws its first id at random, and may fall among them.

**Fix.** An ingress keeps a fingerprint of each UDP datagram for 15 s: its tuple, mark, length and checksum. Only a datagram that has come before is a copy, and it is no part of any stay.
That also covers IPv6, steady copies, and older ones. A client with no IPv4 ids may send the same bytes again, so its datagram is a copy only the second time that it comes, and if the first was before the outage.

**Cost.** 8 MiB, and one more access to memory for each UDP packet in user space; the time was not measured. A client with no ids that repeats old bytes may be reset one packet later.
Beyond about a million datagrams in 15 s fingerprints are lost. A copy of such a datagram then counts as a live one. Falling back on the ids brought the hang back under load, for flows that had met no copy at all.

**A regression.** A model-labelled tester's IPv6 clients differed only by an 8-bit counter. Its second cycle passed for copies, and their resets took 8.6 s. A repeat with no id now counts if the tuple's last packet came here within a client's retry, into the outage.
One that comes back to a forwarder in a split still waits out its cycle. The twin is a flow that ends as the split begins, and whose copies follow on from it: those count, as they did before the fingerprints.

**Measured,** as the longest `setup_ms` with seeds 1 to 3, in drills of four sites with 1,000 new sparse flows a second on reused ports. Each run still has 425 to 561 answers after 2 s, before and after.

| An even split | 458836c | 47546d55 |
|---|---|---|
| of 6 s | 5,398; 5,643; 5,059 | 2,016; 2,053; 2,032 |
| of 4 s, with two visits across | 3,415; 3,497; 3,380 | 2,200; 2,241; 2,234 |

**Why no test saw it.** No drill has sparse clients on reused ports in a split, since such a drill meets known issues. The simulator has few, and one in 256 of those was hit: one run in 8,000 showed it, and had not been traced. A third of its reused IPv4 sockets now begin just behind their predecessors.

**Left.** Late packets that this forwarder has never seen, has forgotten, or that its kernel tunnelled, [look like a live flow's](../forced-resets.md).

**Tests.** `ReusedPorts.ASparseFlowIsRefusedWhicheverIdsItDraws` and `...AtABusyForwarder`, `ReusedPorts.AnIpv6FlowThatRepeatsItsDatagramsIsResetInTime`, `ReusedPorts.AUdpFlowOutlivesLateCopiesOfItsTuplesLastFlow`.
