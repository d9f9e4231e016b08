# A stalled agent's players were reset after a second

**Found by** tracing a reset in `test_an_agent_that_dies_leaves_no_window_shut`, which had failed 3 of 6 runs on a machine that stood for three quarters of the time.

**That test's reset.** Its logs were gone. With three labs on two busy cores it did not recur in 12 runs. With a real-time process taking 70% of each lab's only core it did, in 2 of the first 9. Both resets came over 5 s after the agents were killed, and their
successors had taken 5 to 6 s to start. The promises demand a reset then. So the test now times the agents' absence, and skips its verdict after 5 s. We cannot show that all three old failures had this cause.

**The bug beside it.** Reading the echo for other causes showed one. An agent that hears nobody for 200 ms turns its kernel's echo off, and only its next turn could turn it on again. So if the monitors stood still for a moment, and the agent was
paused or killed just then, its players were reset after 1.15 s in place of 5.15. A crowded machine does exactly that.

**Fix.** The agent mutes the echo for 300 ms at a time. The simulator's host does the same.

**Cost.** A deaf agent that is also starved lets some echoes out, so its clients' resets may take the 7 s of a silent agent.

**Test.** `test_they_outlast_a_pause_that_begins_as_it_hears_nobody`, which fails without the fix.
