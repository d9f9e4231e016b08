# Tunnels that never arrived were used for ever

Found by a model-labelled review of 0.3.0.

**How it showed.** With NAT on the forwarder's host, a middlebox that drops UDP with no checksum, or one broken IPv6 path, TCP connected and then hung. Every node said "ready".

**Cause.** A flow whose own source port was not heard fell back to the forwarder's port, for which pings were trusted to vouch. But pings pass netfilter, and have a checksum and a flow label. Tunnels do not.

**Fix.** No port is used until the host has heard it. Ports are tried with empty tunnels that the kernel's own program builds and routes. With no port heard, the host's packets stay in user space.

**Failed attempts.** Resting the whole kernel path after one missed round cost players' packets at each retry, and took a sound path out of the kernel after a short pause of the agent.

**Cost.** A host's first flows at a forwarder stay in user space for one more round trip. No empty tunnel can leave by XDP, so a card that drops them is still found by losing packets, ever more seldom.

**Test.** `test_tunnels_that_the_network_drops_are_left_and_then_cost_no_packet` in `tests/kernel/test_kernel_path.py`, and `LentRoutesTest.TunnelsThatNeverArriveCarryNoPacket` with its neighbours.
