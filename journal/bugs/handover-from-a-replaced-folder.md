# A handover ended a node whose working folder had been replaced

A tester of the fixes found this, in a change that had not been released. A node had been started as `./flowfabric`, and the upgrade removed and remade that folder. At `handover` the node exited, and its players were reset. If the folder was only moved aside, the old program ran again.

**Cause.** The program's path was made absolute at each handover.

**Fix.** That is done once, at the start.

**Test.** `test_a_node_that_was_started_by_a_relative_path_outlives_its_folders_replacement`.
