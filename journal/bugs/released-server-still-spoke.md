# A released server's datagrams reached the next match's player

**Found by** the tester of clients and connectors. The server went on sending after the flow had ended. The client had joined another match from the same port, and heard both.

**Cause.** The gate passed any reply that had no hold, since it may be for one of the host's other clients.

**Fix.** The kernel's notes say whether a client came through the fabric. The gate drops a datagram for such a client if it has no hold.

**Test.** `test_clients_that_return_from_their_old_ports_meet_only_the_new_match` in `tests/kernel/test_next_match.py`.
