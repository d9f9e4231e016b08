# A UDP client that knocks before the claim stayed refused

The tester of [the server records](../server-records.md) found this. The client's hold named the host's closed port, and kept that when a claim named a target.

**A failed attempt.** The agent remembered the flows whose every datagram the kernel had dropped for want of a socket, and chose their server again. A lack of answers would not do: a server that only listens has had its client's datagrams.

That passed the test, and was left out. The kernel may pass a flow's datagrams unseen for 20 ms and a tick, so a silent server that lived only so long would be missed, and its client would reach a second one. It also cost each new UDP flow a lookup in a kernel map.

**Fix.** A hold now [names the socket that hears it](successor-on-the-host.md). While it has had neither a socket nor an answer, the kernel leaves each of its datagrams to the agent, which chooses its server again.

**Cost.** The flows of a server that has no UDP socket and never answers stay in user space.

Test: `test_an_early_client_is_let_in_unless_a_server_has_heard_it`.
