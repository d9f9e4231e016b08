# A game host's firewall left players in `connect`

Found by a model-labelled tester. The host's firewall dropped the game's port. Its agent admitted each SYN, and the client waited for minutes.

**Fix.** A host answers every SYN, if only with a RST. If it has sent nothing 200 ms after the client's next try, the agent refuses that client with the cause `unanswered`.

**Why the host stays in service.** A firewall may be meant to drop one port or one sender. If silence closed a host, a scan of such a port would close every idle one.

**Cost.** A client that meets a full accept queue twice is refused, where it might have been accepted after 2 s or more. A host that drops everybody refuses its share of the players until it is drained.

## UDP

A UDP server need not answer, so silence proves nothing. The kernel's tracepoint `kfree_skb` says why a packet was dropped, so each processor notes the buffer of the player's packet that it has in hand.
The agent sends an error for a flow's first datagram that netfilter has dropped and that has no successor for a second, or for five in a row that span one. The flow keeps its hold, so it reaches no second server, and goes on if the rule is removed.

**Failed attempts,** found by model-labelled testers. "Not seen at a socket's lookup" was first taken for "dropped". That gave errors to the players of silent servers behind stateless NAT, other zones and transparent proxies.
To rule out each unseen way left connected sockets, containers and busy hosts with no error at all, and still missed some ways.

A buffer is used again as soon as a server has read it, and not every release has a tracepoint. So the note lasts only for the processor's turn at receiving.
On a host that seems to have an `ifb` device, three more tracepoints carry it through that device's queue: `test_a_firewall_behind_a_shaper_is_noticed`.

**Still open.** A server that reads from a packet socket, ahead of a rule that drops, looks like tcpdump beside a firewall. Only its replies show it.

### A spectator was reset

Suspected by a model-labelled tester, and shown with real sockets: a rule dropped only a spectator's empty keepalives, and after a second it got an error, though its server was streaming to it.
A reply had cleared the count of drops only if the flow had never met a socket. Now any reply does. Tests: `test_a_spectator_whose_keepalives_are_dropped_goes_on`, and the same for a container.

**Cost.** A player whose every datagram is dropped looks the same: one passed, the rest did not, and the server sends. It gets its error only once the server has been silent for a second: `test_a_firewall_is_noticed_once_the_server_stops_sending`.
The earlier demand stays as `test_known_issue_a_firewall_is_noticed_though_the_server_goes_on_sending`. A wrong reset is worse than a late one.

### A kernel with no BTF

The numbers of the reasons differ between kernels, and were read from BTF. Without it, or before Linux 5.18, no drop was reported, which the design before this one had not needed.
The tracepoint also gives its caller's address. The program now has the kernel name that function, once for each address, and knows those of netfilter, of routing and of UDP's lookup.

**Cost.** The programs at the tracepoints must name a licence that the GPL admits. A kernel that renames those functions, or has no symbols either, reports no drop. Only Linux 7.3 was run, with its BTF hidden.

Test: `test_a_firewall_is_noticed_without_the_kernels_btf`.

## Open TCP connections

The kernel now leaves two kinds of resend to the agent: the client's oldest missing bytes, and the server's bytes that the client has acknowledged.
After one, the agent asks the server's socket for an ACK every 100 ms. If for a second that draws nothing, and nor does a further resend, it resets the client. A rule that drops only data lets the question through, and resets nobody.

At first the next packet lent the hold to the kernel again, so a delayed answer passed unseen, and spectators behind a shaper were reset. A model-labelled tester found that.
The hold now stays with the agent during the wait, and new bytes from the server begin its second anew. Test: `test_a_spectator_behind_a_shapers_queue_is_not_reset`.
When they ended the wait instead, a far client's reset took 3.1 s, since the server's next resends were far apart. The kernel's report that it drops the questions now counts as a resend too: `test_and_in_time_though_its_client_is_far`.

A connection with no bytes yet looks like one that waits in a full accept queue, and must not be asked. It is reset once the kernel has reported the drop of its resends for a second.
That is late if no resend falls into the next second: `test_known_issue_it_is_noticed_in_time_though_the_client_resends_seldom`.

**Cost of both.** A few more lookups of maps for each UDP packet, a short program at each of the machine's drops and polls, and a trip through the agent for those resends. None was measured.

**Tests.** `tests/kernel/test_host_firewall.py`.

## A server that has vanished

Found by a model-labelled tester: a container lost its link, and its players that only listened were never told. A client's keepalive is a copy of its server's answer, so none was sent, and the gate reset only the server.
It now resets both ends, at the cost of three RSTs to a client that may have gone. Test: `PlayersTest.AClientIsToldWhenItsSilentServerIsGivenUp`.

That takes 300 s, since nothing else shows it: `KnownIssueSilentServers`. To ask every idle server once a second would cost a host more than its players do.
