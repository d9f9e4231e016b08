# UDP flows that go one way, and audits of ended ones

A model-labelled tester found these three.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| After a site's loss beside 1.1 million ended flows, 254 of 335 listening players were reset late, by up to 2.5 s. | Only the client's datagrams kept a flow from [counting as quiet](resets-after-udp-churn.md). | The server's do too. | `SiteLossWithListeners` |
| When those flows were over two minutes old, TCP and sending players were late as well. | A home took the host's answer to its audit for the flow's resumption. | `Mine` says whether the flow is quiet, and so does a host's list for a rebuild. | `QuietFlows.StaySoThroughAnAudit`; the list has none |
| With address affinity, a third of the addresses got another host than their live UDP flow's. | A gate named only confirmed flows, and a one-way flow never is. | It names every UDP flow, from its first datagram. | `AddressAffinity.CountsAUdpFlowThatGoesOneWay` |

**Cost.** A flow counts as live while its server goes on sending to a client that has left. Forged datagrams can fill a home's table of addresses, which costs affinity only. They could before, with two datagrams each.
