# Huge pages

## The problem

The flow tables are read at random, so they are [faster on huge pages](speed.md). Version 0.1.0 got those from glibc, through `GLIBC_TUNABLES` in the systemd units.
Drills did not set the variable. With it, `scenarios/large/slowest-packets.toml` had a p999 of 10 to 12 ms, against an aim of 5.
[A profile](slowest-packets.md#stalls-of-9-ms) showed packet threads waiting while the kernel cleared a new huge page.

A virtual machine's host backs memory at its first touch. That took 5 ms for a huge page, and 0.2 ms for one that the guest had used before.

## Options

| Option | Outcome |
|---|---|
| glibc's huge pages | Misses the aim by two to three times on new memory. A second thread's heap [gets none](engine.md#huge-pages-that-were-not-there). |
| Small pages | The simplest, and its tail is as good. A packet costs 8% more in `engine` at a million flows, and 17% more at 30 million. |
| Touch all memory at the start | The operator would have to give a size, and an idle node would hold it. Not built. |
| **An arena, filled ahead by another thread** | Chosen: the tail of small pages at the speed of huge ones, with nothing to set. |

The three ran in turn on two virtual machines of 32 EPYC cores. The first two columns are commit b99f9ba. The arena is that commit with the arena as first written, before it [gathered](#what-the-first-arena-got-wrong).
For "new memory", another process first took and held 6 GiB more than before the last drill, so the nodes got pages that had never been touched. The first drill on a machine counts as that too.

| | glibc's | Small pages | Arena |
|---|---|---|---|
| `slowest-packets` on new memory: moved, p999, ms | 8.2, 10.9, 11.5, 16.5 | 4.5, 8.9* | 4.4, 5.2, 5.5 |
| Bystanders | 12.3 to 15.2 | 6.8, 10.0* | 5.7 to 6.9 |
| On used memory: moved | 4.4, 4.6, 5.2 | 4.0, 4.5, 4.6, 5.7, 43.8 | 4.0 to 5.9 in 8 runs, median 4.5 |
| Bystanders | 5.4 to 8.6 | 6.2 to 8.8, and 45.6 | 6.2 to 8.2 |
| All runs: `reset_ms.max` | 1,222 to 1,258 | 1,227 to 1,252 | 1,222 to 1,258 |
| `catch_up_ms.max` | 1,280 to 1,824 | 1,114 to 1,823 | 1,136 to 1,872, and 2,147 |
| The twelve forwarders' resident MB | 599 to 612 | 585 to 601 | 642 to 668 |
| `engine`, 4 runs: median ns at 1 million flows | 70 (63 to 71) | 76 (76 to 77) | 70 (69 to 75) |
| At 30 million | 87 (83 to 91) | 103 (89 to 111) | 88 (81 to 114) |
| Bytes for a flow | 45.8 | 45.9 | 46.1 |
| `capacity`, bundled, 250,000: p999, ms | not run | 6.9, 10.4*, 12.5* | 6.0, 6.0, 7.0* |
| Refused as busy | | 0, 5,280*, 19,487* | 0 |

\* The host took 10 to 31 s from the machine's cores during the run (`steal` in `/proc/stat`), against under 5 s otherwise. So `capacity` does not tell the two apart for certain.

No run broke a promise. The 43.8 ms was not traced; it is the size of one round trip to another site. The arena's lead over small pages is modest, and it costs 5 MB a node, a thread and 550 lines.

## How it works

- Arrays of 1 KiB or more come from one range of addresses. A thread named `pager` touches each page before the arena hands it out, and empties those that it gives up.
- The stock is two pages and a 128th of what is in use. If it runs out, the heap serves, so a packet thread never waits for a page. The table's next sweep moves such an array over.
- Past 1,024 pending items of a kind, such as rounds or cases, the rest come from blocks in the arena. After a site loss, `malloc` and its page faults had been an eighth of the added work.

## What the first arena got wrong

**A table that shrank kept its memory.** A page goes back only when all of it is free, and the survivors lay on every page. Now, while a fifth of the arena is free, a sweep moves its array to the first gap on an earlier page.
Here 4,096 shards were filled with 10 million entries, and each sweep dropped a tenth:

| The arrays, MB | 517 | 343 | 111 | 38 | 5 | 0 |
|---|---|---|---|---|---|---|
| Resident in the heap, after `malloc_trim` | 523 | 350 | 119 | 46 | 12 | 5 |
| In the first arena | 540 | 506 | 424 | 343 | 239 | 5 |
| In the arena | 540 | 498 | 198 | 80 | 21 | 5 |

The range is as large as the machine's memory, and a core dump into a pipe would have written all of it before the node could restart. It is now left out of dumps.

## Wrong guesses, and limits

- Our first comparison repeated the drill on one machine, and glibc's pages looked fine in three runs of four. Only the first had met new memory.
- A node that is confined to one core shares it with the pager, so a first touch can still stall it.
- Before Linux 6.4 a page fault holds the process's memory map, so a growing heap can wait for the pager. We measured only a later kernel.
- The sanitizers do not see into the arena. Only a node's packet loop turns it on, so the tables' tests and the simulator still use the heap.
