# The runbook's way back from a lost etcd left the agents dead

**Found by** the tester of the operator's tools, in a fabric that had launched a game by `service apply`.

**Cause.** The runbook started the agents before the services were applied. A backend's unknown service was bad input, after which the unit does not restart.

**Fix.** The runbook has the right order, and such an agent exits with 1, so that it starts once the service is there.

**Cost.** An agent with a mistyped service is restarted too, and names the mistake each time.

**Test.** `test_an_agent_that_starts_before_its_service_is_applied_may_be_restarted`.
