# The UDP players of a vanished container got no error

**Found by** a model-labelled tester: a container lost its link while its port stayed published. For 25 s no UDP flow, old or new, had an error. TCP was reset.

**Cause.** Linux drops such datagrams in its neighbour's queue, and the agent counted only the firewall's drops.

**Fix.** The agent [knows where NAT leads each flow](flushed-nat.md#udp-behind-any-nat), and reads the state of those neighbours at each look.
A player gets an error once its datagram has waited for 2.2 s, through two more of Linux's questions, and netfilter still leads it there. So a link that is away for a second ends nothing, and nor does a longer absence for a player at rest. The flow keeps its host.

**Not chosen.** To act on Linux's own "host unreachable". It sends one a second to an address and 50 in a burst, and a firewall's rule can send one for a single datagram.

**Cost.** Three netlink questions a look for each of up to 1,024 such addresses, and a list of the tracked flows while one is sought. A host with too many flows to list tells nobody.

**Tests.** `tests/kernel/test_vanished_servers.py`.

## Still open

Linux believes a neighbour's last answer for up to 45 s, and then tries it for 8 s, unless the device loses its carrier. A bridge with another container keeps its own, so there the errors are late: `test_known_issue_they_are_told_in_time_beside_another_container`.
The agent could make Linux ask sooner only by changing the host's neighbours, which was not tried. By reading, a server behind a further gateway, or whose route goes with it, is not noticed. A backend's health check closes the host to new players in all these cases.
