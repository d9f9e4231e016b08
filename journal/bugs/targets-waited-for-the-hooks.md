# A container that was replaced just after a restart passed on its players

Its fixer found this, by repeating the steps round one failure of the seeded test. In 3 of 4 runs, a player reached the next container or was never told.

**Cause.** The targets were asked by the thread that keeps the host's hooks, which is busy after a restart. A container could be claimed, serve and go before it had been asked, so its successor passed for it.

**Fix.** The targets have a thread of their own. The same three seeds then passed 25 rounds each. A claim still does not wait for its container's first answer, which now takes some milliseconds.

**Cost.** One more thread, and on a host with targets a second listing of its devices five times a second.

Test: `test_a_container_that_comes_and_goes_just_after_a_restart_passes_on_no_player`.
