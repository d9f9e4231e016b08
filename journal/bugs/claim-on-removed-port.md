# A claim on a removed port could not be released

**Found by** the tester of field setups. The release got 400, so a drain of the host never ended.

**Cause.** A release was checked against the present ports, and nothing ended a claim with its port.

**Fix.** Removing a claimed port needs `--force`. The book ends a claim that has lost its port, once it has read the services from etcd, so a host that was away does so too. The release of a port that no service has succeeds, and a range that has lost a part can be renewed and released.

**Cost.** The release of a mistyped port no longer gets 400.

**Test.** `test_a_port_leaves_its_claim_and_its_blocks_only_by_force`.
