# Late connections when every forwarder restarts

**Found by** a model-labelled review of 0.3.0. With every forwarder killed for 100 ms, a connection with stock TCP was 1.1 to 1.4 s late in 7 of 32 runs.

**Cause.** Each late connection that we looked at was under 2 s old, and had a handshake of over 200 ms. Their times fit [the loss probe](loss-probes.md): a first segment dies with the forwarder,
and if the second is not answered before the probe leaves, Linux waits for another timeout. The fabric widened that window in two ways, both traced in the simulator.

- A new forwarder's clock jumps when it hears the fabric's. A moved packet that was waiting for its host's answer then seemed too old, and was dropped.
- Each new seating made a lookup begin again under a new id, and the host's answer to the old one was ignored. Twelve forwarders that return one by one make several seatings.

**Fix.** The packet's wait is timed on the local clock. A host's answer counts as long as the question was about the same packet, and is recent.
Of 12,000 simulated packets, those that waited over 240 ms fell from 144 to 15.

**Open.** The drill still failed in 6 of 32 runs, against 7 of 32 before these two fixes, each on three busy cores. That difference is within chance. What is left seems to be the loss probe's, but no run was traced packet by packet.

**Test.** `MovedPackets.FewWaitLongAtForwardersThatAllRestart`.
