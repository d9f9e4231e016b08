# A pod stayed public after its annotation was removed

The tester of what the product assumes of Kubernetes found it. With `flowfabric/service` removed and `flowfabric/port` left, new players still reached the pod.

**Cause.** The agent took the remaining key for a slip, and a slip keeps the ports.

**Fix.** A pod with no service asks for nothing. It still gets the warning.

**Cost.** An edit that misspells that key itself ends the match.

**Test.** `test_a_pod_that_names_only_a_port_is_not_public`.
