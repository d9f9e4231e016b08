# A process that had ended got a claim for ever

Found by a model-labelled tester. The agent took a process that it could not find for one in a container, whose end it cannot see. With `ttl_s=0`, nothing ended that claim.

Such a request is now refused with 400 if it names the agent's own `pid_namespace`, as the command does. Refusing those that name none broke containers that do not,
and the two look alike (`test_a_process_that_the_agent_cannot_see_ends_no_claim`), so the agent goes by what it has seen.
It remembers each port's last processes that it could watch, and refuses a claim with `ttl_s=0` for one of those that has gone. That is the case of a script that goes on repeating its request.
The cost: a container's process that has that id by chance, and wants that port, must name its namespace.

**Open.** A process that ended before its first claim sends the same request as a container's, and the agent finds no process in either run.

Tests: `test_a_process_that_has_ended_gets_no_claim`, and the two that follow it.
