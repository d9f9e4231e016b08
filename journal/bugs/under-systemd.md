# Three faults under a real systemd

They were found by a model-labelled tester, and repeated on six containers that boot Debian 12's systemd 252 with the packaged units.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a handover, `systemctl stop` killed the agent and marked its unit as failed. | systemd waits only for a main process that was its own child when it was named. The successor was still the old node's. A forwarder was spared by the wait for its keeper. | The successor forks once at its start, and so is adopted. | `test_the_successor_is_no_child_of_the_node_that_names_it_to_systemd` |
| `systemctl start` succeeded for a node that could not open its device. | The node said that it had started before it read its file. | It says so once its link and the fabric's port are open. It still does not wait for etcd. | `test_a_node_that_cannot_open_its_port_tells_systemd_of_no_start` |
| A crashed agent was started again after 155 to 336 ms, for `RestartSec=100ms`. | systemd gathers its timers into steps of 250 ms. | `RestartSec=0`, which took 70 to 82 ms. Both figures are of five crashes, from the unit's end to its next start. | None, since it takes a real systemd |

**Options for the first.** `CLONE_PARENT` would give any supervisor a child that it never started. A fork in the old node would stop its packet thread for as long as its page tables take to copy.
`daemon()` starts a new session, so a terminal's interrupt would no longer reach the node.

**With no wait,** an agent that cannot start would take a whole core. So the unit sleeps for 200 ms after an exit with a status, which made 6 tries in 2 s. An agent that dies of a signal at each start has no such brake.

A CPU limit no longer turns a restart into resets: see [the kernel's echo](../kernel-echo.md). It still makes it slow. With 100 millicores, four restarts on a busy machine took 1.7 to 3.2 s, and ended none of 32 connections. A handover delayed them by 218 ms.
