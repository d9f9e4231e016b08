# A moved port sent open UDP flows to a second server

**Found by** the tester of the operator's tools. Each host had a container for each of two services. `service apply` moved a port with players from one to the other, exited with 0, and all 12 open UDP flows were answered by the other container.

**Cause.** Three places each judged a change of the services, and all asked only whether some service still had the port. The host then gave the port the other backend's target, and UDP flows follow a new target.

**Fix.** `ServiceHarms` is the one judge, for the objections, for what hosts refuse during the last step, and for what `--force` ends. It unpacks `Service`, so a new field does not compile until it is classed. A UDP flow is harmed if its port moves and its host's target differs. Under `--force` it loses its server before the host's network hears of the change, and not at the next sweep.

Counting every moved flow was simpler, but would refuse a split that harms nobody on hosts without targets.

**Cost.** Such a change needs `--force`. A change that narrows a service makes each agent pass over its table once. An agent that is away during a forced change, and starts with the new services already, does not end those flows.

**Test.** `EachFieldOfAService` in `tests/fabric/live_services_test.cc`.
