# A readdressed container's players hung for 30 s

The tester of clients found this regression. The container moved to another IP address, and went on sending packets of its own.

**Cause.** Any packet on its link excused its silence, since a limit on its bandwidth may hold up its answers.

**Fix.** From the first unanswered question, the kernel notes the sources on that link. A container that sends only from other addresses of the same family has no such excuse.

**Cost.** One more lookup for each packet from a container.

The same tester suspected that a new claim of a silent address let the last container's players through. A test showed that, and the claim now vouches only for its own players.

Tests: `test_so_are_they_if_it_only_sends_from_its_new_address` and `test_a_claim_of_a_silent_address_does_not_vouch_for_its_last_container`.
