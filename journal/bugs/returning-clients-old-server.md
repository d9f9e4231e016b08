# A client that kept its port was sent to the last match

**Found by** the tester of claims and pods for UDP, and the tester of clients and connectors for TCP. Its old connection had ended, and the port had a new server. Its new connection reached the old one, or was refused.

**Cause.** Three things outlived the hold: the kernel's note, netfilter's entry, and a file that restored closed connections as open. Netfilter never sees a container's connection close.

**Fix.** A new hold erases the note and, at a published port, netfilter's entry. A restart restores only what the holds say: see [server records](../server-records.md). Erasing the note alone was tried first, and turned a refusal into a wrong server, since netfilter then chose.

**Test.** `test_clients_that_return_from_their_old_ports_meet_only_the_new_match` in `tests/kernel/test_next_match.py`.
