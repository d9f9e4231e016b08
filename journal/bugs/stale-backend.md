# A closed game's backend took a live game's players

**Found by** the tester of field setups. After the 65th service name, every new player of the 64th service reached a closed game's container, and its claims got 400.

**Cause.** A backend whose service has no number was given the last. Only its weight was ignored: its target, its rank, its fitness for claims and an operator's weight all counted for that service.

**Fix.** Each of those now passes over a backend that has no service.

**Cost.** A registration marks such a backend with a fourth element, which 0.5.0 ignores.

**Test.** `BackendsOfServices.OneWhoseServiceHasGoneLeavesTheLastNumberAlone`.
