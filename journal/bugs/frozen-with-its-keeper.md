# A forwarder that was frozen as a whole stayed announced

Found by a model-labelled tester.

**How it showed.** With both of its processes stopped, as by `systemctl freeze` or `docker pause`, the route stayed and its players hung.

**Cause.** Only a running keeper could withdraw the route.

**Fix.** The keeper renews a timer of 500 ms whose signal is SIGKILL, which also ends a stopped process. Its device, and so its routes, go with it. A parent starts another keeper once it runs again.

**Cost.** One more small process. A keeper that is starved for 500 ms makes the route flap.

**Test.** `test_a_forwarder_that_is_frozen_as_a_whole_loses_its_route_until_it_runs` in `tests/kernel/test_neighbours.py`.
