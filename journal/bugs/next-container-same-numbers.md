# The next container passed for a killed one

The tester of clients found it. Containers claimed with `process` and `pid_namespace`, and no owner. Linux gave the next one the dead one's namespace number, its claim counted as a renewal, and all ten old players moved to it.

**Cause.** The book took the two numbers for unique.

**Fix.** For such a claim, another target address means another server. It gets 409 until the claim has lapsed, and then ends the old flows. With the same address or no target, the book still cannot tell them apart.

**Cost.** A container with no owner can no longer move its claim to another address.

**Test.** `test_the_next_container_is_another_server_though_its_process_has_the_same_numbers`.
