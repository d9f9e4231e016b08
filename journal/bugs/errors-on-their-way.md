# A UDP port's next flow met the last one's error

Listed by a model-labelled review of 0.3.0. A flow that is cut off sends the packet that draws its error, and closes. Its port's next flow is routed to the host's side, and is answered before the error arrives and ends it.

**Fix.** A flow that is owed an error has sent its host nothing for about a second. So a gate with no quorum in sight keeps the datagrams that end a pause of 1,200 ms, for the longest round trip and 100 ms. The error then finds the next flow unanswered, and is a refusal.
This needs no marks. An IPv4 id that follows the last shows that nothing went elsewhere, and spares the wait.

The gate used to drop an unconfirmed flow's lone packet for the same reason. That made a flow which crossed for one packet two seconds late, in about one run in ten of `udp-passes-a-split`. Such a packet now waits too, and is dropped only if the next comes first (`ReusedPorts.ALonePacketOfAnUnconfirmedFlowIsOnlyDelayed`).

**Cost.** In a split, each datagram of so sparse a flow without such ids is up to 450 ms late. A gate keeps 64 MB of them, and drops the rest.

**Failed.** A pause of 775 ms covers every error. But the wait then made flows that had been cut off for 900 ms over a second late, and `udp-passes-a-split` failed.

**An isolated site** sends errors to the clients that the router has not moved in 1.5 s. So a gate with a quorum in sight also keeps the datagram that ends such a pause, if that began before the router's time was up. While a site is dark a flow thus waits once at most.
Each hold has the millisecond and the id of its last datagram, so a pause that began before the cut counts in full (`ReusedPorts.AUdpFlowOutlivesAnEarlyErrorForASparseLastFlow`).

**Left.** A client that the router sends to an isolated site after those 1.5 s: `KnownIssueResets.AUdpFlowOutlivesTheErrorOfALastFlowThatMovedToAnIsolatedSite`. To keep every datagram that ends a pause would delay sparse flows for as long as any site is dark.
Keeping only those whose mark shows a new socket would do, but the kernel passes such a flow's datagrams and records no marks. That was not built. A server that writes without being asked can answer the next flow early too.

**Tests.** `ReusedPorts.AUdpFlowOutlivesTheErrorOfItsTuplesLastFlow`, `ReusedPorts.AUdpFlowOutlivesAnIsolatedSitesErrorForItsTuplesLastFlow`, `ReusedPorts.OnlyAFlowThatMayHaveBeenCutOffWaitsAtItsGate`, and the model's `NO_QUARANTINE`.
