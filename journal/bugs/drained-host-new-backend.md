# `backend add` gave a drained host new players

**Found by** the tester of grown fabrics.

**Cause.** A host's drain was stored for each backend that it had then.

**Fix.** The record of overrides also has the drain under the name `*`, which covers later backends. Any undrain on the host ends that, and leaves the other backends drained.

**Cost.** Nodes of 0.5.0 ignore that entry, and its commands do not remove it, so it counts only beside a drained backend.

**Test.** `test_status_says_no_while_a_service_has_no_backend_and_a_new_one_joins_its_hosts_drain`.
