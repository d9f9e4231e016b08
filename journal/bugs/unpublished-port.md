# A port with no rule led its players to the container's next match

**Found by** a tester of the fix for [slow reloads](slow-firewall-reload.md), before its release.

**Cause.** That fix led a flow round NAT for as long as its container lived, and a container may outlive its match.

**Fix.** It is undone for flows under a claim that is not shared. They get errors until their rule is back, as in 0.6.0.

**Not chosen.** Going round NAT while the claim is in force: a crashed match's claim may outlast the next match's start.

**What is left.** Flows with no claim, and those that netfilter still remembers, can reach the next match.

**Test.** `test_a_claims_udp_flow_has_errors_until_its_ports_rule_is_back`.
