# A killed container's players reached the next match

**Found by** the tester of claims and pods. The next container got the IP address and claimed another port. It then served all ten old players. The manual admitted the same for a published port.

**Cause.** A server was known only by its address and port. A new hardware address ended only pods' claims.

**Fix.** When a container's device is deleted, or another answers at its address, its [server records](../server-records.md) and its claims end. The cost is that a restarted container must claim again, and loses its UDP players unless it is a `backend.target`.

**Test.** `test_a_claim_ends_with_its_container` and `test_a_published_ports_players_end_with_their_container` in `tests/kernel/test_replaced_containers.py`.
