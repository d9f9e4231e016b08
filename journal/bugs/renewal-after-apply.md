# A change of the services made renewals fail

**Found by** the testers of the operator's tools and of clients. With a second service on the same port numbers, or without an address family that a claim had a target for, each renewal got 400. The claim lapsed, and a rival got its port.

**Cause.** A renewal or release was checked as if it were a new claim.

**Fix.** If several backends fit a request, the one whose claim it speaks for is meant. Such a request may also have a target of either family.

**Cost.** None.

**Test.** `test_a_claim_is_renewed_beside_a_new_service_with_the_same_ports` and `BackendsOfServices.AClaimIsRenewedWithATargetOfAFamilyThatHasGone`.
