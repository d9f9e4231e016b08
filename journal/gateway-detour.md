# One silent gateway of several hung its players

**Found by** the project's own tests: 10 of 16 players hung on an IPv6 route or a resilient group, and the host closed.

**Cause.** Linux has no setting that makes those routes avoid a failed neighbour. It drops the replies before any of the agent's hooks.

**Fix.** While such a gateway is silent, the agent copies the default route with one sound hop into a table of its own, and adds rules for the packets from the anycast addresses. More specific routes still win. The copies for wildcard UDP sockets get the same hop. Nobody is reset, and the host stays open.
The rules match only packets that have a port, so the agent's own lookups still see the host's route, and notice the gateway's return.

**Not chosen.** To reset the players of that gateway. IPv6 hashes a TCP socket by a number that the agent cannot see, so it would guess.

**Cost.** All replies take one gateway meanwhile, even if two are sound.

**Left.** A route in another table. Its rule comes before the agent's, and to go ahead of the operator's rules would override their marks. The host closes as before: `test_known_issue_so_is_one_in_another_table`.

**Tests.** `test_so_is_one_of_ipv6_until_it_answers_again` and `test_a_silent_gateway_is_gone_round_beside_a_sound_one[resilient]`. They replace two expected failures, which would have let the players be refused.
