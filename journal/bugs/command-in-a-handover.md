# `flowfabric claim` failed just after a handover

**Found by** CI. A successor gets the admin port only when its predecessor has ended, and the command tried once.

**Fix.** `claim` and `release` keep trying for 3 s, by the loop that `--while` had for its release. Both requests may be repeated.

**Cost.** With no agent, or a 503, they fail 3 s later.

**Test.** `test_a_command_that_is_cut_off_as_in_a_handover_asks_the_next_agent`.
