# A datagram came twice at a new ingress

**Found by** a model-labelled tester: 15 of 71,346 fragmented datagrams, as their flows opened beside handovers.

**Cause.** Fragments are joined at several forwarders, each of which is then a new ingress of the flow. Such a one passes a datagram to a forwarder by the host, and sends it again itself if no word comes in a round trip.
A pause of that forwarder or of the agent was enough for both to arrive. Any UDP flow that moved could meet this. The rounds, which were suspected first, had no part.

**Fix.** Both go as `NamedData`, with their ingress and time, and the gate lets an original and a resend cancel each other. To wait longer instead would have made a dead forwarder cost more.

**Cost.** About 10 bytes for each moved datagram, and up to 1 MB at an agent. Both can still arrive if the ingress has to ask every site; no test shows that.

**Test.** `FirstDatagrams.AtAnotherIngressArriveOnceThoughANodeOnTheirWayPauses`.

## An agent that is replaced between the two

The new agent did not know that one had come. A handover now carries that memory, and that of UDP flows' `Admit`s. After a crash the agent drops such a datagram if its ingress had it while the last agent still ran.

**Cost.** Up to 1.3 MB more in a handover. A crash may lose a moved datagram that was on its way, as it loses others.

**Tests.** `FirstDatagrams.ArriveOnceThoughTheirAgent*`, both of which failed before, and `ArriveOnceThoughTheyWaitThroughAHandover`.
