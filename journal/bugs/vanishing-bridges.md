# A container's network that vanished closed its host

**Found by** a model-labelled tester: with bridges made and removed many times a second, 157 of 1,474 new connections were refused.

**Cause.** The agent took any failure to hook a device for a fault, also if the device had gone since it was listed.

**Fix.** It lists the devices again, and passes over one that has gone or is down. That costs nothing in a calm.

**Test.** `test_containers_networks_that_come_and_go_are_no_fault`.
