# Leaving the table on its disk, so that clearing `/dev/shm` cannot lose it

**Found by** the model-labelled review of known bugs. [An earlier entry](bugs/cleared-shared-memory.md) only argued against this cure, so we built it: the agent never moves its table, and writes it by hand, as in a container.

| Real programs, `state_dir` on ext4, one run each | The table moves | The table stays |
|---|---|---|
| `/dev/shm` is cleared between two agents | The host starts afresh, and all its players are reset. | The table is kept. |
| The agent is killed while its file system is frozen | The table is kept. | The next agent takes up an older table under the same id, which lacks the open connection. |

**Failed.** It trades one pair of faults for another. A frozen or slow disk comes with every snapshot, and is a likely reason to kill an agent, while `/dev/shm` is cleared only by hand. The attempt was taken out.

The next attempt [moved the table to `/run`](table-in-run.md).
