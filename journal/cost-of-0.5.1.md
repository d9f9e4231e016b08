# What the fixes of 0.5.1 cost in speed

9e3cd3aa (0.5.0) and d34f7017 took turns on an otherwise idle virtual machine of 32 AMD EPYC cores, three times each:

    build/flowfabric-bench engine --millions 1
    bench/kernel.py --echoes-only --rounds 1

| Median (range) | 0.5.0 | With the fixes |
|---|---|---|
| A packet in the engine, ns | 94.2 (88.4 to 95.0) | 99.9 (95.1 to 107.0) |
| Its authentication, which did not change, ns | 37.2 (36.2 to 37.7) | 38.2 (37.3 to 39.8) |
| A round trip on the kernel path, µs | 140 (135 to 140) | 135 (133 to 139) |
| CPU for that round trip, µs | 108.2 (106.1 to 109.0) | 106.8 (106.4 to 107.7) |
| Echoes a second on the kernel path, thousands | 232 (180 to 242) | 231 (229 to 232) |
| Echoes a second in user space, thousands | 45.3 (43.8 to 47.1) | 42.9 (34.4 to 47.2) |

The engine is 6% slower, of which the unchanged authentication suggests that half is noise. The kernel path shows no change.

The fixes were timed together, and not one by one. Not timed: the opening of connections, which now hashes each record of the ledger, and
ports that lead to containers.

## With the later fixes

The same for 47d4e193, on a machine with busier neighbours. It adds the agent's tcx programs, the check of a UDP server's socket, and the dropping of stale packets.

| Median (range) | 0.5.0 | With the fixes |
|---|---|---|
| A packet in the engine, ns | 135 (117 to 158) | 118 (104 to 127) |
| A round trip on the kernel path, µs | 151 (141 to 245) | 153 (152 to 178) |
| CPU for that round trip, µs | 106.2 (105.0 to 110.7) | 110.2 (104.2 to 112.2) |
| Echoes a second on the kernel path, thousands | 177 (176 to 216) | 191 (167 to 214) |
| Echoes a second in user space, thousands | 34.8 (33.9 to 42.1) | 36.6 (29.3 to 41.4) |

All ranges overlap, so these runs show no cost, and would miss one of a tenth. Containers and exits were not timed.

## With the relief of starved nodes

The same for 2bf6e78e. It also adds the hold index's part for each shard, and a few tests in the agent's kernel programs.

| Median (range) | 0.5.0 | With the fixes |
|---|---|---|
| A packet in the engine, ns | 105.4 (99.6 to 108.4) | 100.7 (92.1 to 107.2) |
| A round trip on the kernel path, µs | 137 (132 to 138) | 143 (134 to 150) |
| CPU for that round trip, µs | 106.3 (105.7 to 107.2) | 110.5 (104.8 to 112.5) |
| Echoes a second on the kernel path, thousands | 203 (201 to 224) | 196 (192 to 222) |
| Echoes a second in user space, thousands | 43.4 (42.7 to 43.9) | 35.5 (30.2 to 41.8) |

Only the last row's ranges do not overlap. Its loss of 18% was not traced to any one fix.
