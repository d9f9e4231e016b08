# A firewall's reload ended a published port's UDP flows

The tester of clients found this regression. The rules were away for 3 s, and the open flows got errors for good.

**Cause.** A flow that NAT had led elsewhere for 2 s lost its server.

**Fix.** It keeps its server. The agent deletes the entry that netfilter has made without the rule, so the flow goes on when that is back. Its client gets errors only after a second, and they count as those of a closed port do.

Test: `test_a_udp_flow_goes_on_when_its_ports_rule_is_back`.
