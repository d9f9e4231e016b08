# An agent's own start uses up much of the second

**Found by** the strict form of `test_both_ends_go_on_soon_after_a_slow_restart_of_the_agent`.

**Cause.** One traced start took 470 ms: 40 to begin, 120 to make the maps, 170 to verify the programs, and 120 to hook the devices, where Linux waits for a grace period at a tcx hook. In a profile a third of the CPU time went on fresh pages, most likely the 36 MB of the LRU maps.

**Narrowed.** Those maps are now made side by side, and the uplink's spare tcx copy waits for the agent's second look. Added delays in ms, from alternate runs on three cores of a very busy machine:

| Before | After |
|---|---|
| 820, 919, 951, 1,062, 1,446, 3,729 | 800, 886, 894, 905, 906, 1,385 |

**That is no cure.** A limit on CPU gains nothing from threads, and an agent that is started after 950 ms is late at any speed. The expected failure stays.

**Not built.**

- To reuse the loaded programs. Opening a program or a map by its id takes `CAP_SYS_ADMIN`, which the packaged agent lacks, so it would have helped only the tests.
- To serve through the old programs while the new ones load. They pass packets unseen for up to 900 ms after their agent's end, and the new agent cannot write their maps of targets.

**Cost.** For one look after a start, a filter that another program puts ahead of the agent's has no tcx copy before it.
