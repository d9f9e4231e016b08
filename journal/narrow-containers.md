# Long IPv6 datagrams never reached a container with a narrow link

Found by a model-labelled tester.

**How it showed.** With an MTU of 1,400 in the container's network, datagrams of 1,380 to 1,450 bytes never arrived.

**Cause.** The host answered "too big", and the player fragmented. The forwarder joined the pieces, and the agent split them again only above 1,500 bytes.

**Fix.** It splits an IPv6 datagram that is longer than the MTU of the host's narrowest device.

**Cost.** On such a host, a long datagram that passes through user space is split even if its own way is wide enough.

**Test.** `test_long_ipv6_datagrams_reach_a_container_with_a_narrow_link` in `tests/kernel/test_neighbours.py`.
