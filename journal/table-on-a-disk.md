# A table that must stay on a disk is written by another thread

**The problem.** An agent in a container or of a login user [cannot move its table](table-in-memory.md) to `/dev/shm`. Its packet thread then waited in a page fault for as long as the file system was frozen, and its players were reset.

| Option | Verdict |
|---|---|
| Move the table anyway, and copy it back at the agent's end | A container that is killed would lose all of its players, whom a volume keeps today. |
| Keep it in a BPF map, which the tc filters keep alive | The next agent needs `CAP_SYS_ADMIN` to find the map, and an array is not sparse. |
| Write it behind, some times a second | A kill would reset the youngest connections. |
| Let the engine list the holds that it changes | The cheapest, but one missed place would lose data unnoticed. |
| Find changed pages in `/proc/self/pagemap` | Each pass would read an entry for every page, and a program with file capabilities may not open the file. |
| Protect the pages, and note each first write in its fault | Chosen. |

The agent changes a private mapping. Before a pass's packets leave, a thread writes the changed pages, and the packet thread waits for that, but for 100 ms at most. So a kill loses nothing while the disk works.
The header is written last, so a file that lacks a change counts as an older copy.

**Cost.** An agent with UDP links, 1,000 flows and 7,600 datagrams a second, on a busy machine, in two runs each:

| The table is | Idle, ms of CPU a second | Under that load |
|---|--:|--:|
| In memory | 9 | 59 and 70 |
| On ext4 | 19 | 230 and 185 |

So an agent that can move its table still does. Packets that stay in the kernel cost nothing more.

The same thread now writes the list of backends. The targets' files, which a packet's first delivery can change, had the same fault for every agent, and each has such a thread too.
