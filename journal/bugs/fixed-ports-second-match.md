# A fixed-port client's second match was not recorded

The tester of clients found this. Each match had its own published port, and Docker reused the container's address. A console's second match saw another client port, ended with no error, and passed its UDP flow to a third.

**Cause.** Netfilter still had the first match's entry, with the same ends at the server, so it changed the client's port. The kernel's program did not recognise that packet.

**Fix.** The agent deletes a published flow's entry when its container goes or its TCP connection closes. If the port is changed all the same, the flow is recorded as a masqueraded one is, also at a server on the host.

The test showed a second fault. With `br_netfilter`, such a flow's reply met our program again after NAT, and was taken for the first flow's. A reply that is left to the host is now judged only once.

**Cost.** A call to netfilter for each closing packet of a published TCP connection.

Test: `test_a_client_whose_port_nat_has_changed_is_told_of_its_containers_end`.
