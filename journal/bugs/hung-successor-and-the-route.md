# A hung successor withdrew the running forwarder's route

**Found by** the model-labelled tester of the core, who held a successor up just after it had asked for the last slice. BIRD dropped the forwarder for about 290 ms, in
7 of 7 handovers, so its players moved twice.

**Cause.** The packet thread waits 500 ms for the successor's last word, and the route's keeper withdraws the route after 250 ms without one from that thread.

**Fix.** The thread repeats its announcement while it waits. The players' packets wait in the kernel meanwhile, as the manual says.

**Test.** `test_a_forwarder_keeps_its_route_while_it_waits_for_a_hung_successor`.
