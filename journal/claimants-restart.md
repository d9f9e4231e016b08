# Newcomers to a claimed port were refused while its agent restarted

**How it showed.** `test_players_go_on_without_the_api_server` failed once in CI: a new player was refused just after the agents had been killed. The tester of clients saw such refusals 0.19 to 0.45 s after a kill.

**Cause.** `choose_host` gave a claimed port's flow to its owner only while that host counted as alive. A restart makes it suspect, and the flow was refused at once. Open connections go on in the kernel meanwhile, so the test took the agents to be back. That this was CI's cause is inferred: its run kept no counters.

**Fix.** The flow goes to the owner unless that is dead, as a flow with a server id already does.

**Cost.** If the host has really died, its newcomers are refused at the verdict or at their deadline, and no longer at once.

**What is left.** In the simulator, 6 of 24 newcomers still do not get in during a pause of 700 ms. All six use TCP, and the cause is not traced.

**Tests.** `ASilentClaimant.*`, and `KnownIssueAbsentClaimant.*` for what is left.
