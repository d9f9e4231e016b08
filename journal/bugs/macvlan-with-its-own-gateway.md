# A macvlan container with its usual gateway left its UDP players hanging

**Found by** a tester of games. The container was on the uplink, and sent its replies straight to the router. They reached the players from its own address.

**Cause.** Such a packet leaves by the host's card without having come in, so it passed for a local socket's. A local UDP server is known by its port alone, and no question matched.

**Fix.** A datagram whose source is a known container's is looked up as that container's.

**Cost.** One more lookup for a local server's datagram that has no anycast source, on a host with targets.

**Test.** `test_a_macvlan_container_may_send_its_replies_past_the_host`.
