# A moved table prefers `/run`

**The problem.** An agent [moves its table](table-in-memory.md) from a disk to `/dev/shm`. If that folder was cleared between two agents, the host started afresh and all its players were reset. [Leaving the table on its disk](table-stays-on-its-disk.md) had failed.

| Option | Verdict |
|---|---|
| Have systemd hold the file open between two agents | Not built. It helps only under systemd. |
| Have a second process hold it | Not built. A service manager kills that with the agent. |
| System V shared memory, which has no folder | Not built. It has no descriptor either, and the table's lock, identity and handover all rest on one. |
| **Move it to `/run/flowfabric-tables`** | Chosen. The default `state_dir` is in `/run` too, and a machine does not outlast the clearing of that. |

`/run` is smaller, and the machine's own programs need it. So the table goes there only if at its full size it would leave half of the free room. The folder is not `/run/flowfabric`, which a unit of the operator's own may remove at each stop.

**Result.** With `/dev/shm` emptied between two agents, the host keeps its id, its holds and its player. It has lost its witness, and so may refuse some new UDP flows for 300 s.

**What is left.** A table that has no room in `/run` still goes to `/dev/shm`, and stays a known issue. One that is there already stays until the next reboot, since copying a full one would add 0.6 s to the upgrade's restart.

**Tests.** `test_a_table_outlives_a_clearing_of_dev_shm_between_two_agents` fails on 0.5.1. It runs in a mount namespace that stands in for the machine. `test_known_issue_so_does_one_that_has_no_room_in_run` shows what is left.
