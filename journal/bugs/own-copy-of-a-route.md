# A restarted agent took its own copy of a route for a way out

**Found by** CI, in which `test_a_containers_route_hides_no_missing_default` failed once. Beside other work, 28 of 48 runs saw a host with no default route call itself ready.

**Cause.** The agent keeps a copy of the default route in a table of its own. If the original went while no agent ran, the next one counted that copy as an exit until it had removed it, a look or two later. The test had mostly asked after that.

**Fix.** The agent's own routes are no exits.

**Test.** That one.
