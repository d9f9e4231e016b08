# A game host's firewall left players in `connect`

Found by a model-labelled tester. The host's firewall dropped the game's port. Its agent admitted each SYN, and the client waited for minutes.

**Fix.** A host answers every SYN, if only with a RST. If it has sent nothing 200 ms after the client's next try, the agent refuses that client with the cause `unanswered`.

**Why the host stays in service.** A firewall may be meant to drop one port or one sender. If silence closed a host, a scan of such a port would close every idle one.

**Cost.** A client that meets a full accept queue twice is refused, where it might have been accepted after 2 s or more. A host that drops everybody refuses its share of the players until it is drained.

**Still open.** A UDP server need not answer, so silence proves nothing there. Nor is a rule noticed that drops open connections.

**Test.** `test_a_game_hosts_firewall_is_noticed`, and the two after it in `tests/kernel/test_neighbours.py`.
