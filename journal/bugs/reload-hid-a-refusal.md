# `systemctl reload` succeeded though the node had refused

**Found by** a reader of the manual, and shown by a tester.

**Cause.** The units only sent SIGHUP.

**Fix.** They run `config reload`, which asks the admin port. A node without one still gets the signal, and only its log tells.

**Test.** `test_a_reload_fails_if_the_node_refuses_it`.
