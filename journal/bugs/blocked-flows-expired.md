# A blocked network's flood gave its other players a second server

Found by the model-labelled tester of the operator's tools. A /24 was blocked for 330 s while one of its addresses flooded. Afterwards 4 of its 60 players, who had sent all along, reached another server.

**Cause.** A blocked flow's hold was renewed only by the 2,000 packets a second that a forwarder passes for all blocked clients together. The flood used them up, so the flows ended as idle.

**Fix.** As [at a silent site](client-at-a-silent-site.md), silence does not count while the fabric itself may cause it. Without `udp_timeout_ms`, a blocked client's 300 s begin when the block ends.

**Cost.** Such flows stay in the tables for as long as the block lasts. At first drains waited for them too, as the model-labelled tester of the core showed. They are now [overdue](shed-flows.md) once no datagram has come for 300 s. They are not shed, since that would keep their host's list in doubt for as long as any block stands.

**What is left.** A flow that is unconfirmed, and was heard only in its first second, still depends on those few packets. Otherwise a block would keep a flood's own flows in the table for good.

**Test.** `ALongBlock.KeepsThePlayersUdpFlowsAndEndsThoseOfOneDatagram`.
