# A restarted agent confirmed another host's port

The review of loosened tests found it: a test allowed 200 for three seconds, for a stored claim that etcd had given to another host.

**Cause.** A renewal needs no etcd, so it was answered from the file before the agent's check of that file had ended.

**Fix.** A renewal of an unchecked claim waits for the check, or for etcd's failure to answer.

**Cost.** After a restart with etcd down, the first renewals wait for that failure.

**Tests.** `test_a_stored_claim_that_etcd_lacks_is_not_vouched_for` slows the check, and fails on any 200. The other claim tests have their old limits back: 0.5 s for a delivery, 1 s for a claim's end
and 32 s for a lapse. `tests/control/deadline.py` takes only the machine's stalls off them. That showed why one had failed: in the two seconds after a restart, a flow ends at once, but its
quiet client is told only by the first sweep, up to 1.7 s later.
