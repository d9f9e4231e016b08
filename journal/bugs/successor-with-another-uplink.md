# A successor with a mistyped uplink reset its host's players

**Found by** the model-labelled tester of the operator's tools. With `servers.uplink = "eht0"`, an agent's successor took over, and all of the host's players were reset.
Without etcd it never took over, and still broke the running agent's replies.

**Cause.** A successor shares the kernel's maps from its start, and writes the devices that its file names there. That is harmless only if they are the running node's.
The handover compares the two files for that, but left out `uplink`, and a forwarder's `generic`.

**Fix.** Both are compared, so such a successor ends before it has touched anything.

**Cost.** A change of either takes a restart, as the manual already said of devices.

**Test.** `test_a_successor_with_another_uplink_is_refused`.
