# A process that had ended got a claim for ever

Found by a model-labelled tester. The agent took a process that it could not find for one in a container, whose end it cannot see. With `ttl_s=0`, nothing ended that claim.

Such a request is now refused with 400 if it names the agent's own `pid_namespace`, as the command does. Refusing those that name none broke containers that do not,
and the two look alike (`test_a_process_that_the_agent_cannot_see_ends_no_claim`), so that case is still open. Test: `test_a_process_that_has_ended_gets_no_claim`.
