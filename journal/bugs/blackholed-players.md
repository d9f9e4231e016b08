# A player inside a host's blackhole route heard nothing

**Found by** reading the code that finds the usual route.

**Cause.** With a default route, the agent took every player to be in reach.

**Fix.** It already reads all routes, and now keeps the networks of those that drop packets. It asks the kernel about each player in one, as it does on a host with no default route.

**Cost.** A host with such a route, as any with Calico, searches those networks for each newcomer, and keeps walking its table at a slow pace.

**Failed.** A tester of the fix found two faults in its first form. It asked from the first anycast address, so one game's ban reset another's players. A player is now ended only if no address reaches it, and never on a host that routes by marks; a banned player still hangs in those cases. And beyond 256 networks it asked about everybody, which took a quarter of a core.

**Test.** `test_a_player_in_a_hosts_blackhole_is_answered`.

## Marks, and a ban at one address

**Cause.** The question to the kernel named only the player.

**Fix.** It names the flow's own anycast address too. On a host that routes by marks, a player in a hole is admitted, and its real replies decide: one reaches the agent only if Linux has routed it. A UDP flow with none for a second is told, as a TCP client already was.

**Cost.** Such a flow is also told if its server's mark does lead round the hole, but the server says nothing for its first second.

**Left.** A flow that has had a reply. Its server may just have nothing to say, and a wrong reset is worse than a hang.

**Tests.** `test_a_player_who_is_banned_at_one_address_is_answered` and `test_a_player_in_a_blackhole_is_answered_though_the_host_routes_by_marks` were expected failures. `test_one_whose_servers_mark_leads_round_the_blackhole_goes_on` is their control.

That control found an older bug. A host that did not forward ignored its rules' marks, so a marked reply that passed through the agent was routed anew without its mark, and lost.
