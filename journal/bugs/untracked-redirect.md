# A redirected connection hung behind a firewall that drops untracked packets

The review of the known issues listed this. After a restart or a flush, the agent maps such a flow itself, and its packets pass the firewall untracked.

**Fix.** The kernel already reports what the firewall drops. It now leaves such a flow's next packet to the agent, which makes netfilter's entry again and stops mapping the flow. Other hosts keep the mapping, which [has no race](../targets.md).

**Cost.** One packet is lost, which TCP sends again. A firewall that rejects that packet still ends the connection.

Test: `test_a_redirect_outlives_a_restart_and_a_flush_though_untracked_packets_are_dropped`.
