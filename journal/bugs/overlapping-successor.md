# A server that bound before the last had closed got its players

**Found by** a tester of games. Both sockets had `SO_REUSEADDR` or `SO_REUSEPORT`. The second had claimed the port first, or was another user's.

**Cause.** All sockets at an address counted as one server's workers, which overruled the checks. And while a flow's own socket was open, its datagrams were delivered to whichever socket Linux chose.

**Fix.** `HostServers::identify` now answers same, other or unknown, and only the first delivers. A group has one user's sockets, and gains none while another server's claim leads there. If a stranger listens beside a flow's open socket, the answer is unknown: the client gets errors, and goes on if the stranger closes.

The same held the other way round: when the later socket closed, the kernel gave its players to the earlier one, whose number is lower. So a socket that hides another server's has its datagrams come through the agent. The agent knows of that only if it has itself served both.

**Not chosen.** Asking Linux which socket would get this very client would save the players that `SO_REUSEPORT` still leads to the old one. But our own program at socket lookups takes that question for a packet.

**Cost.** A server that claims late and then opens a second socket looks the same, and its earlier players get errors. While another's claim leads to a flow's socket, each batch with such a flow lists the port's sockets.

**Tests.** `test_a_successor_that_binds_before_the_last_has_closed_gets_none` and the two after it.
