# Long IPv6 datagrams never reached a container with a narrow link

Found by a model-labelled tester.

**How it showed.** With an MTU of 1,400 in the container's network, datagrams of 1,380 to 1,450 bytes never arrived.

**Cause.** The host answered "too big", and the player fragmented. The forwarder joined the pieces, and the agent split them again only above 1,500 bytes.

**Fix.** The forwarder marks a joined datagram of that size with a fragment header that says it is whole. The agent splits what has that mark, if some device of the host is too narrow for it.

**Failed attempt.** Splitting whatever exceeded the host's narrowest MTU lost whole datagrams to a stateless firewall, beside an idle VPN device. Splitting whatever had the mark did the same to players behind a narrow link. Other testers found both.

**Cost.** Eight bytes and two copies for such a datagram.

**Test.** `test_long_ipv6_datagrams_reach_a_container_with_a_narrow_link` in `tests/kernel/test_neighbours.py`.
