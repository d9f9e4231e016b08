# The table leaves the disk, and a move outlives its agent

## The table

**The problem.** The packet thread writes to the table's pages, so a frozen or a filling file system stopped the agent. The kernel's echo turns that from a reset into a pause, but only for 5 s.

| Option | Verdict |
|---|---|
| Refuse a `state_dir` on a disk | No. It was documented to work. |
| Write the file from another thread | No. A crash would lose the newest holds, and the host would deny their flows. |
| Always keep the table in `/dev/shm` | No. That was the first plan, and would have removed the code for XFS and btrfs. But a container's `/dev/shm` goes with it, so each new container would lose players whom a volume keeps today. |
| **Move it if `/dev/shm` is the machine's** | Chosen. It is if the agent is in the first PID namespace, and process 1 has the same mount. |

`state_dir/table` becomes a link, so an emptied folder still means a blank table, a moved folder keeps its own, and a copy meets the original's lock. The link's target has a random name, and counts only if the right user owns it.
A table that no link leads to any more is removed an hour after its host has stopped, when the next one moves.

A model-labelled review found that systemd removes a login user's files in `/dev/shm` at a logout. So only root and system users move their tables, and a link that leads nowhere is logged.

**What is left.** In a container whose `state_dir` is a disk the table stays there, with the code for a full XFS or btrfs. Other files of `state_dir` are written only when the configuration, a claim or the address changes.

## The former address

An agent that moved read at its old address too, but its successor did not know of it. A file of its own now names that address until nothing has come there for 5 s.
Keeping it in `owner.json` would have taken a second write, with two `fsync`s, on the packet thread. Removing a file takes none.
A second move while that file is there is put off, since the others might then be sending to any of three addresses.
