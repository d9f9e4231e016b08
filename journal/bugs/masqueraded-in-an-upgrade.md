# The upgrade ended a masquerading port's players

The tester of [the server records](../server-records.md) found this. 0.5.0 noted no target for such flows, so the next agent took them for the host's own, and for displaced by the NAT. A flow whose first packet had waited for ARP met the same end.

**Fix.** A starting agent reads netfilter's masqueraded flows, and gives each hold the server that its entry names. A running one asks for the entry of an answered flow that has no target. An entry that has seen no answer does not count for an answered flow, whose server is then the host's own.

**Cost.** One listing of netfilter's table at the restart of a host that forwards IP.

Test: `test_a_masqueraded_flow_with_no_target_outlives_a_restart`.
