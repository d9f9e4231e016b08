# New datagrams overtook old ones after an agent's pause

**Found by** the tester of the core.

**How it showed.** After a pause of 750 ms, 7 to 84 datagrams came after later ones of their flow, by up to 178 ms.

**Cause.** The flow's case kept datagrams, while new ones took the cached route as soon as the host was heard. And a forwarder that heard no host for 450 ms lowered its route, so the router moved the flows.

**Fix.** A case that keeps datagrams marks the route and takes it back from the kernel. The next datagram sends the kept ones first. A forwarder with a quorum keeps its route until the hosts' verdict is due.

**Failed attempts.** The mark alone left 20 swaps of one datagram each. The forwarder's log showed its lowered route.

**Cost.** One comparison for each UDP packet in user space. A forwarder that alone hears no host keeps its route 700 ms longer. In the lab, on crowded cores, 1 or 2 datagrams still changed places in 2 of 14 pauses and restarts; that is untraced.

**Tests.** `Order.HoldsThroughAnAgentsPause`.
