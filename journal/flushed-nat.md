# A flush of the host's NAT changed a container's players' ports

**Found by** a model-labelled tester: after `conntrack -F`, none of 300 datagrams came from its session's address.

**Cause.** The server spoke first, so masquerading made an entry for the host's own address. The reply got its anycast source behind netfilter's back.
The player's next datagram was then a second flow to NAT, whose reply tuple was taken.

**Fix.** Once a forwarded reply has come with the uplink's address, the player's datagrams are turned to that address, until the flow rests for 30 s.

**Cost.** After a second flush such a flow needs a NAT rule that matches the host's own address too, as Docker's do, or its server must speak first again.

**Test.** `test_a_containers_udp_players_keep_their_ports_through_flushes_of_nat`.

**Open: TCP.** The server's segment leaves from the host's own address, and the connection is lost. The kernel's programs translate no TCP, and would need a record of every connection to do so. It was not attempted.
Test: `test_known_issue_a_containers_tcp_server_can_speak_first_after_a_flush_of_nat`.
