# A flush of the host's NAT changed a container's players' ports

**Found by** a model-labelled tester: after `conntrack -F`, none of 300 datagrams came from its session's address.

**Cause.** The server spoke first, so masquerading made an entry for the host's own address. The reply got its anycast source behind netfilter's back.
The player's next datagram was then a second flow to NAT, whose reply tuple was taken.

**Fix.** Once a forwarded reply has come with the uplink's address, the player's datagrams are turned to that address, until the flow rests for 30 s.

**Cost.** After a second flush such a flow needs a NAT rule that matches the host's own address too, as Docker's do, or its server must speak first again.

**Test.** `test_a_containers_udp_players_keep_their_ports_through_flushes_of_nat`.

## TCP

If the server spoke first, its segment left from the host's own address, and the client's next one got another port. So it was behind `redirect` too.

**Fix.** The kernel notes the numbers of each segment that NAT has given an anycast source. One for the same player, with near numbers and another source, shows that NAT has forgotten the connection.
Both ends' segments are then dropped until the agent, at its next look, has replaced netfilter's mistaken entry with the right one. TCP resends them.
To translate such a connection in the kernel, as for UDP, would not outlast a second flush or the agent's restart.

**Cost.** A lookup of a map for each TCP packet, and a map of about 8 MB. With the watch for drops and the turning of ICMP errors, the programs take about 107 ms to load in place of 90 ms, on a busy machine.

**Tests.** `test_a_containers_tcp_server_can_speak_first_after_a_flush_of_nat` and the one after it.

### Two gaps in that fix

Both were found by a model-labelled tester.

- **A RST first.** It was dropped like any segment, but TCP never resends one. It now counts as [a lost RST](resets-in-an-agents-absence.md#two-more-ways), so the agent asks all its servers, and again if that question is dropped too. Test: `test_it_can_also_abort`.
- **One look in vain.** The agent left a connection alone for good once it had found nothing to put right, which also happens if the flush is still running. That now takes two such looks in a row.
  Cost: where segments pass one hooked device before another kind of NAT and one after it, a connection's one pause lasts a resend longer. Test: `test_a_flush_that_takes_netfilters_mistaken_entry_too_ends_no_connection`.
  Of 120 busy connections, 20 flushes had broken 6 in a container and 2 behind `redirect`. In one run of each they now broke 2 and none.

### Still open

If the client's segment reaches netfilter just after the server's, before the program has seen that one, it gets another port and draws a RST: `test_known_issue_both_ends_first_segments_may_cross_after_a_flush`.
That is the likely cause of those last 2, which were not traced. No cure was tried: the programs run outside netfilter, so neither sees the mistaken entry being made.

Netfilter begins no flow at a FIN or a RST, so a rule that drops invalid packets takes those before any program sees them. The client then waits until it sends, or for the keepalive after 120 s: `test_known_issue_so_it_can_if_the_firewall_drops_invalid_packets`.
The kernel notes one connection for each of a client's ports, so of two from one port only the one whose server spoke last is put right: `test_known_issue_so_can_one_whose_client_has_a_second_connection_from_its_port`.
A restarted agent learns of a connection from its server's next segment, and so not of one that has carried no byte: `test_known_issue_so_can_one_that_has_been_silent_since_before_its_agent_started`. A model-labelled tester found both, and no cure was tried.
The agent asks only about netfilter's zone 0, since a packet does not show its zone: `test_known_issue_a_tcp_server_in_another_zone_can_speak_first_after_a_flush`.

## UDP behind any NAT

**Found by** a model-labelled tester, with no fault: after 33 s of rest a server behind `redirect to 7000`, or in a container with a mapped port, spoke first. Its player heard none of 40 datagrams, and the server saw it at another port.
So it was after a flush, with random masquerading or none, and after a later restart of the agent.

**Cause.** The first fix knew a reply only by its port, and kept netfilter's mistaken entry, which the server's stream then kept alive.

**Fix.** At its next look the agent asks netfilter where each new flow leads. A datagram to such a player with no anycast source goes to the agent, and the player's own wait behind it.
If netfilter has made a new flow of it, from the very address and port to which the player was led, the agent replaces that entry with the right one. The datagram then leaves from the service, so none is lost.
Any other sender's goes on as before, and only its first one takes the detour. The first fix still covers a flow that the agent has not asked about.

**Cost.** A lookup of a map for each UDP datagram, about 10 MB of maps, and one or two netlink questions for each new flow on a host that tracks any, 512 flows a look at most.
The repair is on the packet thread: in one run, a server's first datagrams to 8,000 players all came within 0.8 s of a flush, and nobody was reset.
The four new maps did not fit a handover's 32 descriptors, which the tests of handovers showed. It now has room for 64.

**Tests.** `tests/kernel/test_udp_nat.py`. Of its 21 plain cases, 17 failed before the fix.

**Two gaps in that fix,** found by a model-labelled tester whose container came back at another address. A steady player's flow was never asked about again, so the agent now goes round all active ones, 128 a look.
And a datagram from a server that it did not know no longer got the first fix, which was a regression. Tests: `test_a_server_that_has_come_back_at_another_address_can_speak_first` and the one after it.

That tester also saw one flush leave 8 of 600 busy flows behind `redirect` at another port. It was not traced, and did not show in two runs afterwards. One way to it is that the flush removes the mistaken entry before the agent asks, so a sender is now left alone only after two such looks: `test_a_flush_that_takes_the_mistaken_entry_too_changes_no_port`.

**Not chosen.** To renew netfilter's time-outs: that would not help after a flush, and would keep a flood's entries ten times as long.

**Still open.** The agent knows no server for a flow that NAT had forgotten before the agent started, or before it asked, within 200 ms of the flow's start: `test_known_issue_a_new_agent_knows_the_servers_of_flows_that_nat_has_forgotten`.
With the published port such a flow falls to the first fix, which forgets it at the agent's restart or after 30 s of rest, while NAT does not. Its player then has another port: `test_known_issue_a_flow_whose_server_was_unknown_keeps_its_port_through_a_restart`.
A container's masqueraded datagram looks like that of the host's own server on the same port. If one socket uses both, it can leave as the other's: `test_known_issue_a_container_and_the_host_may_use_one_port_for_one_player`.
By reading, the agent also knows no server for a flow in another zone, one whose player NAT masquerades too, or beyond 32,768 players or four flows from one socket.
