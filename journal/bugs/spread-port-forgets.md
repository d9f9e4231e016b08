# NAT that spreads a port ended its quiet UDP flows

The tester of the operator's tools found this. Netfilter forgot a flow and chose another server, so the kernel dropped the datagram, and the agent ended a flow whose server lived.

**Fix.** The agent makes netfilter's entry again, with the flow's own server. It first has that container asked, since its address may be another's by now. Mapping the flow round netfilter would have taken it past the firewall.

A port that is published anew looks the same, so its old UDP players now stay with their container, as its TCP players do. Those of a port that is no longer published still get errors.

**Cost.** The flow loses its datagrams until the container has been asked, for up to half a second. A masqueraded flow is not led back.

Test: `test_a_spread_ports_udp_flows_outlive_the_nats_memory`.
