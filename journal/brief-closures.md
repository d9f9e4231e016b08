# Two brief restarts of a server ended its UDP flow

Found by a model-labelled tester. A server that only listens closed its port for 0.3 s, twice, 25 s apart. The second error ended the flow's hold, and after a drain the flow went on at another server.
The first error began the 20 s of a closed port, and only a reply stopped them.

A datagram that comes over 3 s after the last error, and draws none, now stops them too. And it takes five errors in a row, since a sparse client's two datagrams may each meet a restart.

**The cost.** A sparse client leaves a dead server only at its fifth datagram. If a host's kernel limits its errors to less than one for each client in 3 s, its flows last until they are idle.

Tests: `PlayersTest.AUdpFlowOutlivesBriefClosuresOfItsServersPort`, `PlayersTest.ASparseUdpFlowEnds*`.

## A stray with no fault

Another tester saw `stray` rise by one for each flow that ended so, since its ingress still had the route. The gate now remembers those holds' ids, and counts such a packet as `no_route`.
Test: `PlayersTest.AUdpClientThatKeepsItsPortMovesOn*`.
