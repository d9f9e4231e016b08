# A forwarder whose firewall dropped players stayed announced

Found by a model-labelled review of 0.3.0.

**How it showed.** With the forward policy of Docker or ufw, or `ct state invalid drop`, the forwarder said "ready" and served nobody.

**Cause.** It checked only its route and the sysctl.

**Fix.** A BPF program puts a SYN, the ACK after it and a datagram in at the uplink, and another counts them at the TUN device. If none arrives, or only the SYN, the forwarder is a last resort and says why.
It does not withdraw, since the test can be wrong and all forwarders may have the same rules.

**Rejected.** Writing the packets into the TUN device needs no BPF, but fails a sound rule that names the uplink. A source in a documentation range fails a filter of bogons.
So did a neighbour of a private address, and a link-local one is never forwarded, as a model-labelled tester found; a neighbour of the anycast address now takes turns with it.

**Cost.** Six to twelve small packets for each service, five times a second. A firewall that admits players only by a card without the default route draws a false alarm, and needs `test_firewall = false`.

A test packet on a game host would reach the game server, so its firewall is noticed [in other ways](../unanswered-syns.md).

**Test.** `test_a_forwarder_whose_firewall_drops_players_is_a_last_resort` in `tests/kernel/test_neighbours.py`, which fails on 0.3.0.

A model-labelled tester found that a successor announced itself as preferred for the second until its first verdict. The first turns now follow each other by 5 ms, before it announces anything:
`test_its_successor_is_a_last_resort_from_the_start`.
