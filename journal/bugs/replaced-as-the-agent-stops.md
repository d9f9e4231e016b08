# A server that was replaced as its agent stopped passed on its players

The review of the known issues listed this. The kernel goes on for 900 ms without its agent, and led datagrams to whatever had the old address and port. A running agent had a shorter gap, until its next look.

**On the host.** The kernel gives each socket a number, in the socket's own storage. A lent hold has the newest number that the agent had seen when it last [checked the flow's socket](successor-on-the-host.md), and a datagram for a newer one waits for the agent. A socket's address in memory would not do, since Linux reuses it. The agent looks at the claim's process itself, because after a stall its packets are ahead of the claim book.

**In a container.** The kernel knows the host's end of each target's link, and drops a packet once that device has gone, or the agent has seen it down. A container with no device on the host is still known only by its hardware address.

**Cost.** One more lookup of a map and of a device for each packet to a container. The players of a server that restarts during its agent's stall wait for the agent.

Tests: `test_a_server_that_is_replaced_as_its_agent_stops_passes_on_no_player` and `test_nor_does_a_container`.
