# A datagram came twice at a new ingress

**Found by** a model-labelled tester: 15 of 71,346 fragmented datagrams, as their flows opened beside handovers.

**Cause.** Fragments are joined at several forwarders, each of which is then a new ingress of the flow. Such a one passes a datagram to a forwarder by the host, and sends it again itself if no word comes in a round trip.
A pause of that forwarder or of the agent was enough for both to arrive. Any UDP flow that moved could meet this. The rounds, which were suspected first, had no part.

**Fix.** Both go as `NamedData`, with their ingress and time, and the gate lets an original and a resend cancel each other. To wait longer instead would have made a dead forwarder cost more.

**Cost.** About 10 bytes for each moved datagram, and up to 1 MB at an agent. Both still arrive if the agent is replaced between them (`KnownIssueFirstDatagrams`), or if the ingress has to ask every site.

**Test.** `FirstDatagrams.AtAnotherIngressArriveOnceThoughANodeOnTheirWayPauses`.
