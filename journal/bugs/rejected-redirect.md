# A firewall that rejects untracked packets ended redirected connections

**Found by** the review of the known issues. [The cure for a dropped packet](untracked-redirect.md) came too late, since the firewall's RST or ICMP error had left.

**Fix.** The firewall answers while the packet is still in hand. That answer is dropped if the flow is a mapped redirect and its server's socket is there. The agent then gives the flow back to NAT, and the firewall's word on the next packet counts.

**A first attempt** looked for the socket at the answer's source, and failed at about half of all restarts. NAT gives the answer the anycast source whenever it still knows the flow.

**Cost.** A rule that is meant to end such a connection does so one resend later.

**Tests.** `test_a_redirect_outlives_a_restart_and_a_flush_though_untracked_packets_are_dropped`, `test_a_rule_that_rejects_tracked_packets_too_still_ends_such_a_connection`.
