# UDP flows that had timed out held up an apply and a drain

**Found by** a tester of the operator's tools, beside a service with no `udp_timeout_ms`.

**Cause.** Every apply recorded the longest timeout of all services as a former one, and every proposal, even the command's own, made it count afresh.

**Fix.** An apply records only the timeouts of services that lose ports or get a shorter one. For counting flows it runs from the last change in force. The release of
votes keeps the cautious date, since a node may have skipped versions. After a real shortening, each later change still makes silent flows count for up to the former
timeout.

**Test.** `test_an_apply_that_shortens_no_udp_timeout_makes_no_flow_count_for_longer` and `AProposalBringsNoEarlierTimeoutBack`.
