# A UDP client that knocks before the claim stays refused

The tester of [the server records](server-records.md) found this. The client's hold names the host's closed port, and keeps that when a claim names a target. It is open.

**A failed attempt.** The agent remembered the flows whose every datagram the kernel had dropped for want of a socket, and chose their server again. A lack of answers would not do: a server that only listens has had its client's datagrams.

That passed the test, and was left out. The kernel may pass a flow's datagrams unseen for 20 ms and a tick, so a silent server that lived only so long would be missed, and its client would reach a second one. It also cost each new UDP flow a lookup in a kernel map. The next try should lend no hold before a socket has taken one of its datagrams.

Test: `test_known_issue_an_early_client_is_let_in_unless_a_server_has_heard_it`.
