# Newcomers to a claimed port were refused while its agent restarted

**How it showed.** `test_players_go_on_without_the_api_server` failed once in CI: a new player was refused just after the agents had been killed. The tester of clients saw such refusals 0.19 to 0.45 s after a kill.

**Cause.** `choose_host` gave a claimed port's flow to its owner only while that host counted as alive. A restart makes it suspect, and the flow was refused at once. Open connections go on in the kernel meanwhile, so the test took the agents to be back. That this was CI's cause is inferred: its run kept no counters.

**Fix.** The flow goes to the owner unless that is dead, as a flow with a server id already does.

**Cost.** If the host has really died, its newcomers are refused at the verdict or at their deadline, and no longer at once.

**A second cause,** traced for 0.6.0. In the simulator, 6 of 24 newcomers still did not get in during a pause of 700 ms. The homes grant nothing for a silent host, so the first rounds to win after its return were 300 ms late. Their runners took that for a queue, held back the other rounds' resends, and let them run out. A round whose host was silent and is back now resends regardless, as one that was sent into a split does. Keeping such proposals at the homes was not built, since a dead site's would crowd out those that wait there for a new seat.

None of 24 is now lost in 38 of 40 timings of pauses up to 1 s. In the other two the newcomers would have had to wait for 750 ms or more, which leaves a SYN's round no time, and 8 were refused.

**Tests.** `ASilentClaimant.*` and `AbsentClaimant.*`.
