# A cut-off node's GameServers stayed ready, at ports that other matches got

A tester of claims and pods found this. A node lost the fabric and etcd for over two minutes, and still reached its API server. Another host claimed one of its ports, and that pod's players reached a stranger's match.

**Cause.** The agent gave up its claims after 90 s, and then waited to register again. It followed its pods only once it had.

**Fix.** An agent with a blank table follows its pods from its start, and removes their addresses until it has claims to give.
The label still stands for the first 90 s of a cut. Its port is nobody else's in that time, so its players are refused and not misled.

**Cost.** None.

**Test.** `test_a_host_that_has_lost_its_ports_withdraws_their_addresses_before_it_can_join`.
