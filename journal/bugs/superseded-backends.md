# A renamed service's old flows ended at a handover, or moved to the new game

Found by the tester of the operator's tools, as two bugs with one cause. Each process judged once, with that day's targets, whether a superseded backend's UDP flows might follow its heir.

- After the heir's target had rightly moved, the next handover or restart ended all of those flows.
- `backend add` gives no target. So the heir passed, and the target that came with the next reload took the old game's players.

It is now decided when the heir first has a target, for the reload's refusal too. `state_dir/superseded-backends` keeps the names for which it has been. If that file is lost, flows end and do not move.

Tests: `AgentsFiles.Flows*`, `test_a_renamed_services_new_backend_gets_no_flow_of_the_old_ones_target`.
