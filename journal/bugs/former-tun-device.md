# The old TUN device stayed after a change of `servers.interface`

**Found by** a tester of the operator's tools. Even after `agent --leave`, the machine took the anycast addresses for its own.

**Cause.** The agent knew only the name in its file.

**Fix.** It notes its device's name and index in `state_dir`. The next agent removes that device once its own has the addresses, and so does `--leave`. A device of 0.6.0
has no such note.

**Test.** `test_an_agent_with_a_new_interface_removes_the_old_one`.
