# After a node's reboot, two pods' addresses led to each other

A tester of pods found this, with a mock API server. The agent started before the other pods had sandboxes, and claimed ports for their old IP addresses. The pods then came back with each other's. All of one pod's players reached the other, for good.

**Cause.** A claim followed its pod to a new IP address, and kept its published address while that move was refused. Each of the two moves waited for the other.

**Fix.** A claim whose target is no longer among its pod's addresses is released, which ends its flows, and the pod gets a new port. A pod whose containers all started before the machine's boot gets no claim.

**Cost.** The second rule reads the wall clock. If that steps forward by more than the time from the boot to a pod's start, the pod gets no new claim until a container restarts.

**Tests.** `test_pods_that_turn_out_to_have_each_others_ip_addresses_get_new_ports` and `test_a_status_from_before_the_boot_gets_no_address`.
