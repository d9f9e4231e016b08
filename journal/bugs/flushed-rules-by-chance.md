# A test of the agent's repairs failed by chance

**Found by** runs on a very busy machine: `test_the_agent_restores_what_another_program_undoes` failed 2 of 13 times.

**Cause.** It failed once more in 15 runs with the agent's background threads at the lowest priority, and never in 44 without. `ip rule flush` takes the main table's rule too, so until the script's next command the host has no route. The agent looked just then, logged "there is no default route", and closed until its next look. The test's new players came in that time.

**Fix.** The test was wrong, since a refusal within 2 s of a fault is allowed. In that one case new players must now be served within 2 s. The old ones must go on as before, and the other seven cases still allow no refusal. The first two failures left no log, so they may have had another cause.
