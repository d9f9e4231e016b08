# A move of seats lost address affinity

Found by a model-labelled tester, who stopped one of a site's two forwarders. The new home knew no addresses for up to 32 s, went by the hash, and then kept the host that it heard of first.

Gates now tell a new home in their next sweep. For 5 s, and while a seat's holder is dead, runners ask the nearest home with an older seat. That costs a wide-area round trip,
so a home beyond 175 ms is not asked: a late UDP flow would be refused. With no older home in reach, an address can still move in the first second.

The same tester read two more faults of nodes without etcd, and tests confirmed them. An agent that had restarted knew no homes, and sent no notices; it now sends them by the flow's ingress.
Nor did it nudge for a lost site or forwarder; it now watches those that have spoken to it (`Nudges.ComeFromAnAgentThatHasRestartedWithoutEtcd`).
A forwarder that waited for its registration ignored a reload's keys.

Another model-labelled tester found that a site that had been cut off for 1.3 s, and had kept its seats, lacked the addresses that had come meanwhile, for up to 32 s.
The gates now repeat their notices when any forwarder returns, and the site asks another for 5 s. So each such return costs two notices for every flow. A notice that is simply lost still waits for the next.

A check with Linux sockets once found 31 of 40 addresses elsewhere, 2 s after it had restarted all twelve agents. When it was repeated, most were refusals: the agents had not started yet, since each takes 0.3 s of a processor and they shared two.
A host takes no new flows while its agent is away, so the promise does not cover that. Once they ran, all 40 followed.

A third found that for 300 ms after a forwarder's crash, an address that opened a TCP and a UDP flow together could get two hosts. A runner steered TCP, and only TCP, away from a site whose answers were overdue there.
It no longer does for a service with affinity. The cost is that more of that service's TCP connections are given to a site that has just died, and refused. Test: `AddressAffinity.FlowsThatOpenTogether*`.

Tests: `AddressAffinity.OutlastsARestartOfEveryAgent`, `OutlastsAMoveOfSeats`, `IsKnownAtASiteThatWasCutOffWhenTheAddressCame`, `OutlastsAgentsThatRestartWithoutEtcd`, and `test_a_forwarder_that_waits_for_etcd_follows_a_rotation`.
