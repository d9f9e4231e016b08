# A hung flow log kept an ending agent alive

**Found by** a tester of the operator's tools, with a FUSE mount that never answers. A restart reset all of the host's players. After a handover the old process kept the admin port, and the claims lapsed.

**Cause.** The process joined the log's writer before it closed its sockets and its table. Several other threads write to `state_dir`, and were joined in the same way.

**Fix.** The flow log waits for 100 ms, and then leaves its writer behind. For all the others, a node that has left its packet loop ends 500 ms later at the latest. It closes its sockets and unlocks its table first, since not even SIGKILL ends a thread that waits for a frozen disk. An agent still waits for a table that lies on that disk, without which the next one could not serve, and for 3 s if its targets are unwritten.

systemd starts no new process while a thread of the old one is left. So on a frozen disk, unlike a hung share, only a handover or a start by hand gains.

**Cost.** The last lines of a hung log.

**Test.** `tests/control/test_hung_files.py`.
