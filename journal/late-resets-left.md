# Late resets that are left

Listed by a model-labelled review of 0.3.0. Each has a test that is expected to fail. No cure was built for any.

| Case | Why it stays |
|---|---|
| Two of three sites die, and their silent clients hear nothing until they send. | The last site cannot tell that from its own isolation. It could probe TCP clients all the same, but every isolation would then send the other sites a probe's answer for each connection of the fabric, and a short cut between all sites would reset the silent ones. A UDP error needs a packet to answer. |
| A host dies, and every forwarder restarts before its verdict. | The new monitors must watch its silence for themselves. |
| An IPv6 UDP client slows fourfold in a split. | Its packets have no ids, so the pause looks like [an absence](seen-stays.md). |

A client's ingress and one of its homes may also both reset it, so `reset_connections` summed over the nodes is 13 to 19% high after a host's death. Counting once would take a message for each reset.
