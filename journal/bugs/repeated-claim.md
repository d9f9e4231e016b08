# A restarted container's claim ended after its 200

The tester of [the server records](../server-records.md) found this. A container was replaced at its address, and claimed again with the same owner before the agent had noticed. That counted as a renewal, so the claim ended with the old container.

The book now notes when a renewal last named the target, and has the watch ask that target at the next tick. A claim that was repeated after the old container was last seen passes to the new one. The old connections still end, since their records have the old `targeted_at`. Refreshing that at every renewal would have filled the port's 62 records.

Each such renewal costs a question by ARP. A container that dies between its renewal and that question leaves its claim to its successor, though none of its players. A claim that is repeated while the agent starts may still get a 409, and must then be made again.

Test: `test_a_restarted_container_keeps_the_claim_that_it_has_repeated` in `tests/kernel/test_changing_containers.py`.
