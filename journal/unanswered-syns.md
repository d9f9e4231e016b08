# A game host's firewall left players in `connect`

Found by a model-labelled tester. The host's firewall dropped the game's port. Its agent admitted each SYN, and the client waited for minutes.

**Fix.** A host answers every SYN, if only with a RST. If it has sent nothing 200 ms after the client's next try, the agent refuses that client with the cause `unanswered`.

**Why the host stays in service.** A firewall may be meant to drop one port or one sender. If silence closed a host, a scan of such a port would close every idle one.

**Cost.** A client that meets a full accept queue twice is refused, where it might have been accepted after 2 s or more. A host that drops everybody refuses its share of the players until it is drained.

## UDP

A UDP server need not answer, so silence proves nothing. But a datagram that passes the firewall is looked up for a socket, which the agent's program sees.
So the kernel notes five datagrams a second of each flow as they arrive, and strikes them out at that lookup, at any reply, or as they are forwarded. The agent sends an error for a flow's first datagram that stays for a second, or for five that span one.
It first asks netfilter, since NAT may have led them where no program looks. The flow keeps its hold, so it reaches no second server, and goes on if the rule is removed.

**Wrong errors,** found by a model-labelled tester. Silent servers behind stateless NAT, or NAT in another zone, got every datagram, and their players got errors: "not seen, and not tracked in zone 0" had been taken for "dropped".
The agent now rules out each unseen way, by the player's address alone: any socket that is connected to it, its entries in every zone, and any route by a device that has no filter of the agent's. If it cannot list those, it sends nothing.
So on such hosts a firewall goes unnoticed again. A program that takes datagrams early, or rewrites their source untracked, still draws the error; only the kernel's own report of each drop would settle that.

## Open TCP connections

The kernel now leaves two kinds of resend to the agent: the client's oldest missing bytes, and the server's bytes that the client has acknowledged.
After one, the agent asks the server's socket for an ACK every 100 ms. If for a second that draws nothing, and nor does a further resend, it resets the client. A rule that drops only data lets the question through, and resets nobody.

At first the next packet lent the hold to the kernel again, so a delayed answer passed unseen, and spectators behind a shaper were reset. A model-labelled tester found that.
The hold now stays with the agent during the wait, and new bytes from the server end it too. So the reset of a stream comes only once its window has run out, which can be after 2 s. Test: `test_a_spectator_behind_a_shapers_queue_is_not_reset`.

**Cost of both.** Three more lookups of maps for each UDP packet, and a trip through the agent for those resends. Neither was measured.

**Still open.** No program sees the lookup of a connected UDP socket, nor always a datagram after NAT, and a reply may mean that a program has taken it by another way. Such flows are left alone, since a wrong error is worse than silence.
So is a TCP connection with no bytes yet, which looks like one that waits in a full accept queue.

**Tests.** `tests/kernel/test_host_firewall.py`.
