# A removed announcement, and a second agent's filter

Found by a model-labelled review of 0.3.0.

**How it showed.** After `ip route flush table 7100` the forwarder said "preferred" and had no route. And a second agent that failed to start left a filter that swallowed the first one's new connections.

**Cause.** The keeper wrote its routes only when the announcement changed. The second agent hooked the host's devices, the first one's TUN device among them, before it found its address taken.

**Fix.** The keeper adds missing routes at every turn. An agent binds its address first, and removes such a filter from its own device.

**Cost.** One netlink request for each address, 20 times a second.

**Test.** `test_a_removed_announcement_is_put_back` and `test_a_second_agent_that_cannot_start_harms_nobody` in `tests/kernel/test_neighbours.py`.
