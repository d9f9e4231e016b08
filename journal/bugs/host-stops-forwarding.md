# A host that stopped forwarding left its containers' UDP players hanging

**Found by** a tester of games, with `ip_forward=0` and with a `blackhole` route.

**Cause.** Only the firewall's drops of a watched packet counted, and the container still answered ARP.

**Fix.** Routing's drops count too. They are known by the kernel's function, since their reasons differ between its versions. The host stays ready, as it does when its firewall drops the game: under a fault the agent would tell nobody.

**Test.** `test_a_udp_player_is_told_if_the_host_does_not_forward_it`.
