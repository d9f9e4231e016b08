# A drain and the metric counted on failing backends of weight 0

**Found by** a tester of the operator's tools. `status` said that a site could not be lost, but the forwarders exported 1, and the last healthy backend could be drained.

**Cause.** A beat has one flag for the whole host, `weightless`, so a healthy backend of weight 0 vouched for every other.

**Fix.** The beat marks the failing services in bits of `closed` that the host does not use, and all three verdicts read those marks. The wire's version stays. A flag
that any failure clears would have been simpler, but one broken game would then have blocked the drains of all others. That remains only for a host with backends of both
service N and service 63 - N.

**Test.** `test_a_healthy_backend_of_weight_0_vouches_for_no_other_service`.
