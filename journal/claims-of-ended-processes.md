# A process that had ended got a claim for ever

Found by a model-labelled tester. The agent took a process that it could not find for one in a container, whose end it cannot see. With `ttl_s=0`, nothing ended that claim.

Such a request is now refused with 400, unless it names another `pid_namespace`. The cost: a container must name its own, as the manual says. Test: `test_a_process_that_has_ended_gets_no_claim`.
