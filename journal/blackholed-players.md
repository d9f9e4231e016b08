# A player inside a host's blackhole route heard nothing

**Found by** reading the code that finds the usual route.

**Cause.** With a default route, the agent took every player to be in reach.

**Fix.** It already reads all routes, and now keeps the networks of those that drop packets. It asks the kernel about each player in one, as it does on a host with no default route.

**Cost.** A host with such a route, as any with Calico, searches those networks for each newcomer, and keeps walking its table at a slow pace.

**Failed.** A tester of the fix found two faults in its first form. It asked from the first anycast address, so one game's ban reset another's players. A player is now ended only if no address reaches it, and never on a host that routes by marks; a banned player still hangs in those cases. And beyond 256 networks it asked about everybody, which took a quarter of a core.

**Test.** `test_a_player_in_a_hosts_blackhole_is_answered`.
