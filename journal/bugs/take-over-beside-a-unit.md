# `--take-over` by hand broke the node's systemd unit

**Found by** a tester of the operator's tools, under a real systemd. The forwarder's unit hung for 90 s, and systemd then killed the routes' keeper. The agent's unit
restarted for ever, and could no longer stop the agent.

**Cause.** systemd ignores a new main process that is outside the unit's control group.

**Fix.** A node that systemd has started tells a caller its control groups. A caller in others refuses, and names `flowfabric handover`.

**Test.** `test_a_units_node_is_not_taken_over_from_outside`.
