# A frozen successor kept an agent from restarting

Found by the model-labelled review of 0.5.0's limits. A successor has the table's lock and the sockets from its first moment, so one that froze left the host dead once the running agent had stopped.

The predecessor cannot be relied on to kill it, since it may have crashed, and the next agent may be in another container. A successor now keeps putting off a timer of the kernel's, which kills it after 3 s of standing still.
A starting agent waits 5 s for the lock, in place of 2. The costs: a machine that stalls for 3 s fails a handover that is under way, and a second agent on one folder takes longer to say so.

Two more were found by reading:

- The unit paused only after an exit, so an agent that crashed at each start took a whole core. It now also pauses if the last stop was within a second. The test runs the unit's line, but not under systemd.
- A successor took over though it knew that it could carry no player. It now gives up unless its predecessor has such a fault too, which adds a flag to the handover's format.
  No trigger is known since [another uplink](successor-with-another-uplink.md) is refused, so that has only a unit test.

Tests: `tests/control/test_restarted_nodes.py`, `Handover.ASuccessorGivesUpOnlyOnAFaultThatItsPredecessorLacks`.
