# Losing the IPv6 route reset the IPv4 players

Found by a model-labelled review of 0.3.0.

**How it showed.** The host's IPv6 default route went, and all its players were reset. After a restart of the agent, the host took IPv6 players and never answered them.

**Cause.** A missing route was a fault of the whole host, which then fell silent. At a start the agent guessed an uplink instead.

**Fix.** Without a default route the agent asks the kernel about each player. It admits nobody whom it cannot answer, and after a second has a forwarder reset those that it has (`NoWayBack`). The others go on.

**Failed attempts.** Counting the second from the start of any fault reset players for a short loss of a route beside a standing one, and a host with no gateway at all had no uplink, took a management card for it, or was closed. A model-labelled tester found these.
Only removing the guess made the upgrade reset every player of a host that has routes to its players but no default. A model-labelled tester found that.

**Cost.** A new message. While a default route is lost the host takes no new connections of either family, and its packets pass through user space.

**Hosts that never had a default route,** found by a model-labelled tester. One reset nobody when it lost another route, since the agent looked only during a fault. It now always looks there, at up to 25,000 connections a second.
One whose routes were each for a single address passed its replies unseen: such routes were taken to lead to containers. On a host with no other way out they now count as exits.
To count them wherever a default route was missing hid that fault on hosts with routed containers, as a tester found.
Beside the other family's default they count if the address is public and the host does not forward, since it then has no routed containers.

**Still open.** On a host that forwards, a route to a player and one to a container look the same. To serve both would make a host that has lost its default refuse its share of the players, whom other hosts could serve.

**Test.** The tests at the end of `tests/kernel/test_uplinks.py`. Two fail on 0.3.0, three with the failed attempts, and two without the last two fixes.
