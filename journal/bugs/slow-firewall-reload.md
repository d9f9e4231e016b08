# A firewall's slow reload ended a published port's UDP flows

**Found by** the review of the manual, and shown by a tester with a reload of 2 s.

**Cause.** A flow whose port had had no NAT rule for a second got errors, though its container lived.

**Fix.** The agent then maps the flow itself, as it does a TCP connection from the start. A longer wait would only have moved the limit. The container's end is noticed as before.

**What is left.** Only NAT can lead a masqueraded flow, and a container with no device is not watched closely enough. Those still get errors.

**Cost.** Removing a port's rule no longer ends its UDP flows.

**Test.** `test_a_udp_flow_outlives_its_ports_rule_but_not_its_container`.
