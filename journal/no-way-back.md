# Nodes that could not answer players stayed ready

Both were found by a model-labelled tester.

| How it showed | Cause | Fix |
|---|---|---|
| A forwarder lost its default route. A reverse-path filter then dropped its players, and its resets could not leave. | With no default route the firewall's test sent nothing, and that counted as a pass. | It is a fault, so the forwarder is a last resort. |
| A game host's card for players lost its carrier, and its players hung. | Linux keeps such a route, and goes on using it. | The route's flag is read. The host closes, and its players are reset after a second. |

At first a forwarder looked up its own default route, and left service for a dark card that a rule kept its players off, as a model-labelled tester found. It now asks for the route of a packet from the anycast address: `test_a_dark_card_is_no_fault_if_a_rule_keeps_players_off_it`.

**Cost.** A forwarder whose default route is removed on purpose is a last resort until it restarts.

**What is left.** A router that has no better forwarder still uses that one, whose refusals of UDP flows cannot leave. One that starts after the loss cannot tell it from a host that never needed a default, if it has another gateway.
With several next hops, of which only some are dark, the host closes but resets nobody: it cannot know which hop a connection's ports lead to.

**Tests.** `test_so_is_one_that_has_lost_its_default_route` and `test_a_host_whose_players_card_loses_carrier_closes_and_resets_them`.

## A home with no way back

Found by a model-labelled tester. Such a forwarder keeps its seats, so the resets of a dead host's clients were still its job, and 9 of 20 were never told.
While it has any fault, it now sends a copy of each probe and notice to a sound forwarder, in its own site if there is one (`ForPlayer`). Not copied are refusals in bulk, and ICMP errors for a tuple that may open again.
The cost is a new message, and such clients may get each twice. Test: `test_a_home_with_no_way_back_has_its_clients_reset_by_another_forwarder`.

## A silent gateway

Found by a model-labelled tester: a game host's gateway stopped answering while the carrier stayed, and its players hung for good.
The agent now reads the gateway's neighbour entry. From when that has failed, or has been sought for 1.5 s, until it answers, the host is as one with no carrier: `test_a_host_whose_gateway_fails_closes_and_resets_its_players`.
To look for the failure alone missed it in most runs, since the next packet begins another search.

Another tester found that an IPv6 next hop for IPv4 went unwatched, since Linux names it in another attribute. It is now read too, at no cost, and is that test's second case.
One silent gateway of several still goes unnoticed, and the UDP flows that it carries hang unless `fib_multipath_use_neigh` is set: `test_known_issue_a_silent_gateway_is_noticed_beside_a_sound_one`. No cure was tried, as the host cannot know which flows those are.

**Still open.** With its defaults, Linux takes 8 to 55 s to give up: `test_known_issue_it_does_so_in_time`. Routers limit their answers to ARP, so quicker probes of our own could reset the players of a sound host.
