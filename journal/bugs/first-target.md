# UDP flows did not follow their server to its first target

**Found by** the tester of clients, as a regression from 0.5.0. A server moved from the host into a container, and its claim or backend named the target. The open flows got errors.

**Cause.** Only a record that had a named target followed a new one.

**Fix.** A flow with none follows its own claim or backend once its socket has closed, or its NAT rule has gone.

**Cost.** While it waits for that, a flow to the host's own socket passes through the agent, so that no datagram meets the closed port. A first target costs one pass over the table.

**Tests.** `test_udp_flows_follow_their_server_from_the_host_to_its_first_target`, `test_so_they_do_from_a_published_port`.
