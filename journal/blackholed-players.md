# A player inside a host's blackhole route heard nothing

**Found by** reading the code that finds the usual route.

**Cause.** With a default route, the agent took every player to be in reach.

**Fix.** It already reads all routes, and now keeps the networks of those that drop packets. It asks the kernel about each player in one, as it does on a host with no default route.

**Cost.** A host with such a route, as any with Calico, compares each newcomer with up to 256 networks, and keeps walking its table at a slow pace. With more, it asks the kernel about everybody.

**Test.** `test_a_player_in_a_hosts_blackhole_is_answered`.
