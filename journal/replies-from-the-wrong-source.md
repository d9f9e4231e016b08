# UDP replies from the wrong port or address

**The wrong port** was found by a model-labelled tester. One socket sent to two ports of a host back to back, and up to 97% of the first server's replies came from the second's port.
To learn of a NAT of the port, the socket lookup compared its own port with that of the player's latest datagram, which had been overwritten while the first waited in a queue.
The datagram is now noted for each processor at the uplink's ingress, after the last queue.
That alone lost a mapped port's answers behind an ifb shaper, as another tester found. So the old note remains as a second resort, but never overrules a port that the player has just asked. A third tester found that this must not count a port which is itself mapped.

**The wrong address** was found by a model-labelled review of 0.3.0. With 140,000 busy flows, 3% of a wildcard server's fresh answers left from the host's own address.
A full LRU map takes a new entry for unused, and drops it first. It is now looked up once as it is made.
With that alone the test still failed in 2 of 4 runs, since such a map may also drop an entry that has just been renewed. A reply that finds none now goes by the player's latest datagram; 6 of 6 runs passed.

**After a restart,** found by a model-labelled tester. A server behind a mapped port sent from the host's own address until its player spoke: the holds have only the port that was asked.
The kernel now notes each mapping, and the agent keeps a copy in `state_dir/mapped-ports`. It has one server's port for each that is asked, so a NAT that spreads one port over several is not covered.
To open the last agent's map would take `CAP_SYS_ADMIN`. Test: `test_so_can_one_behind_a_mapped_port`.

**A connected socket,** found by the same tester, was looked for only at today's source address and the port that was asked, so its player was refused. It is now looked for at each of the host's addresses, and at the mapped port.
At first that broke flows which NAT leads to a second address, as a tester found. To try the other addresses only once the flow had been seen to keep its own cost a player an error after each restart of the agent, and still broke a socket behind `redirect`: NAT took the rewritten datagram for a second flow, and changed its port.
Now a flow is left alone exactly if NAT changes its address. The socket lookup shows that, and a restarted agent asks netfilter.
That costs a socket lookup for each address, for each UDP packet. Tests: the three `test_so_does_one_...` of `tests/kernel/test_host.py`, `test_such_a_socket_hears_all_after_its_agents_restart` and `test_a_connected_socket_behind_a_redirect_goes_on_hearing`.

**That question reset everybody** on a host with 250,000 flows under NAT, as a model-labelled tester found: the list took most of a restart's second. The agent now gives up after about 16,000, and does not begin above 131,072.
To ask about 2,048 flows singly then still broke the others' connected sockets behind `redirect`. Now the kernel hands the agent the first datagram that has such a socket, and the agent asks about that flow. Test: `test_a_starting_agent_does_not_list_a_busy_hosts_nat`.

**ICMP errors** never reached such a socket, as a model-labelled tester found: they quote the anycast address. Their quote is now turned as the datagrams are. Test: `test_such_a_socket_hears_that_its_player_has_gone`.

**Direct answers,** found by the same tester, were rewritten to the anycast address if the player's socket had asked that too. Now a bound socket's packet is not, nor a forwarded one once its player has asked the host directly.
To skip every forwarded packet lost a container's datagram after NAT had forgotten its flow, as a tester found.
So it did for a player that had ever asked the host directly. If such a player asked the anycast address last, the agent now asks netfilter about each datagram that has the host's source: `test_so_does_one_whose_player_once_asked_the_host_itself`.
Tests: `test_a_containers_direct_answers_keep_their_source` and the one before it, and `test_a_containers_late_datagram_keeps_the_anycast_source_when_nat_has_forgotten_its_flow`.

**Behind a shaper,** found by a model-labelled tester, one socket that asked a mapped port and another still got the wrong source: the queue lies between the note and the lookup.
A mapping that is learnt within 10 s of a player's change of port is now only a guess. Its first reply goes to the agent, which asks netfilter and sends it round again. Test: `test_behind_a_shaper_one_socket_hears_a_mapped_port_and_another`.

**Cost.** Two more lookups of maps for each UDP packet.

**Test.** `test_each_of_two_servers_answers_one_socket_from_its_own_port` and the first test of `tests/kernel/test_many_flows.py`.

## Both addresses at once

A wildcard socket that was asked at the anycast address and at its host's own gave both answers from the one that was asked last. A model-labelled tester found that.
A packet looks the same whether `IP_PKTINFO` or the kernel chose its source. So a socket that has been seen to send from the anycast address by itself is now trusted towards a player who asks both.
Any other is taken to answer in turn: an earlier question that is unanswered, and under a second old, gets the next reply.

**Cost.** If such a server ignores the earlier question, its answer to the later one has the wrong source, which it did not have before. A server that answers the earlier one and ignores the later sends the same packet, so no rule is right for both: `test_known_issue_a_plain_wildcard_socket_may_ignore_a_question`.

**Still open.** Two runs in which a plain server answers in turn, and in reverse, differ only in their payloads, so no rule is right for both.
To give one of the two flows another source port would tell them apart, but a server would then lose a player who changes from one address to the other.

Tests: `test_a_wildcard_socket_answers_both_addresses_at_once` and the two after it.
