# A rename or a moved port voided claims

**Found by** the testers of the operator's tools and of field setups. After the apply, `claim list` still showed the claim, its players went to any host, and a rival was granted the port.

**Cause.** A claim is kept under its service's number. A new name got a new number, and the hosts counted only connections.

**Fix.** A rename keeps the number, and the record keeps the former names, by which backends, blocks and pods still find the service. A new name is a rename if it has all of one service that the file leaves out, and no part of another. A host objects to any other change that takes a claimed port from its service. During the last step it grants no such claim, and it checks that again after the gate has heard of the claim.

The manual used to ask for new backends after a rename. That still works: such a backend supersedes the old one, and speaks for its claims. A reload that would give an undrained backend's players another target in this way is refused.

The tester of this fix broke its first form, in which the backend with the newest name won. A rename to a closed game's name, or back to an earlier one, woke a drained backend and moved players to it. Now the backend that was added last wins, and a removed service's name is a launch that needs `--force`. UDP flows that would still get another target in this way are ended.

Refusing a rename would have been less code, but the manual offers it.

**Cost.** The record of services and a host's registration have optional new fields. Replacing one game by another on the same ports is now a rename, so the old backends serve until they are drained or superseded. Giving a former name to another service needs `--force`. Agents of 0.5.0 know no former names, so a rename is refused while one is registered.

**Test.** `test_a_rename_keeps_backends_claims_and_blocks`, `test_no_claim_slips_in_between_the_count_and_the_change`, `test_a_renamed_services_new_backend_gets_no_flow_of_the_old_ones_target`, `ServiceNumbers.StayThroughARename` and `EachFieldOfAService.HarmsNoClaimUnlessItsHostHasObjected`.
