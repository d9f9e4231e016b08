# A later filter's class replaced the agent's note on a packet

**Found by** the tester of what the product assumes of its surroundings. With a classifier on the uplink's ingress, each container's first TCP player was refused.

**Cause.** The programs leave notes in `tc_index`, which Linux overwrites with the class of a filter that accepts the packet. A SYN that had waited for ARP then looked like a direct client's, and overwrote what its player had asked.

**Fix.** Such a packet is known by its fresh question. A reply's copy for netfilter, which rests on a note too, now ends the search for filters. The notes have values that no class written in decimal digits has.

**Cost.** One more lookup for a direct client's packet to a container that has players.

**Test.** `test_a_containers_first_player_is_served_behind_later_ingress_filters`.
