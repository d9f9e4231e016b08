# A restarted container's claim was ended by its starting agent

The tester of clients found this. Of 30 claims made in an agent's first moments, one got 200 and was then ended, and four got a false 409.

**Cause.** A container that had gone while no agent ran counted as last seen when the watch started. The claim book might have taken its successor's renewal before that.

**Fix.** For claims, such a container counts as last seen before this process opened its book.

Test: `test_a_claim_that_meets_a_starting_agent_is_the_restarted_containers`.
