# Two brief restarts of a server ended its UDP flow

Found by a model-labelled tester. A server that only listens closed its port for 0.3 s, twice, 25 s apart. The second error ended the flow's hold, and after a drain the flow went on at another server.
The first error began the 20 s of a closed port, and only a reply stopped them.

A datagram that comes over 3 s after the last error, and draws none, now stops them too. And it takes five errors in a row, since a sparse client's two datagrams may each meet a restart.

**The cost.** A sparse client leaves a dead server only at its fifth datagram.

Tests: `PlayersTest.AUdpFlowOutlivesBriefClosuresOfItsServersPort`, `PlayersTest.ASparseUdpFlowEnds*`.

## Players who share an address

A model-labelled tester had eight consoles behind one address try a closed port. In 150 s at most one reached the port's next owner. Linux sends an address one error a second, and a datagram that drew none was taken to show an open port.

**Fix.** The kernel's tracepoint for drops notes each flow whose last datagram found no socket. Once a second the gate counts that as the error which Linux held back, unless the datagram did draw one.
From the second in a row on, the agent sends that error itself. It does all this only while that port sends errors to somebody. A port that sends none may have a server on a packet socket, behind a rule that keeps the errors in.

**Cost.** One more lookup of a map for each UDP datagram, and two system calls a second for each busy flow at a closed port.

Tests: `AClosedPort.*`, and `tests/kernel/test_closed_ports.py`, in which 7 of 16 flows ended before, and all do now.

At first the agent only counted those errors. A model-labelled tester then saw 21 of 96 players reach a second server with no error at all. The test with real sockets now demands an error for each.

**A failed attempt.** One error of its own ended a flow, if the port went on sending errors to anybody for 20 s and the flow's server sent it nothing. Six of the eight then moved after 24 s.
But errors to others prove nothing: another model-labelled tester had a firewall reject one banned player, and a restart of 0.2 s then sent ten live one-way flows to a second server. So it was taken out.

Test: `PlayersTest.AUdpFlowOutlivesABriefClosureThoughOthersGoOnDrawingErrors`.

## A stray with no fault

Another tester saw `stray` rise by one for each flow that ended so, since its ingress still had the route. The gate now remembers those holds' ids, and counts such a packet as `no_route`.
Test: `PlayersTest.AUdpClientThatKeepsItsPortMovesOn*`.
