# A UDP flow followed another service's target

The tester of the operator's tools found this regression twice: after a restart with the services in another order, and after a port had moved to another service.

**Cause.** A server record named its backend by the service's position, and followed whatever target that position had.

**Fix.** A record follows only the service that has its port now. It takes a new position only while that service's target equals its own.

Test: `test_a_flow_follows_only_the_target_of_its_ports_service`.
