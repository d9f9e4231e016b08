# A wildcard UDP server never learnt an IPv4 path's MTU

**Found by** the tester of set-ups from the field. Behind a link of 1,400 bytes, 20 of 20 long replies were lost, though each error reached the host.

**Cause.** A wildcard socket is routed by the agent's copy of the default route. Linux notes a path's MTU at the original's next hop.

**Fix.** The ingress program tells the agent of each such error. The agent asks Linux what it has learnt, and gives that address a copy with this MTU. It removes the copy once Linux has forgotten. Linux alone judges whether an error is genuine.

**Cost.** One comparison for each packet that takes the long way through `arriving`, and one route for each narrow path and UDP service. Replies are lost until the agent has looked: at once for a player, and within 200 ms for a client of the host's own address.

**Failed.** Locking the copy's MTU, so that routers split the datagrams. Sends with `UDP_SEGMENT` then failed with `EMSGSIZE`, and a socket that forbids fragments would still have learnt nothing.

**Tests.** `test_a_wildcard_udp_server_learns_a_narrow_paths_mtu`, and the one after it.

## A connected IPv6 socket

**Found by** a model-labelled tester of clients: none of 50 long replies arrived.

**Cause.** The socket kept the agent's copy of the default route from `connect`, and Linux noted the MTU at the original.

**Fix.** An IPv6 "too big" makes the agent replace its copies. Each socket then looks its route up again, now with a source, and finds the original.

**Cost.** The long replies of up to 200 ms are lost, and not only the first.

**Test.** `test_so_does_one_of_ipv6`.
