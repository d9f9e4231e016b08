# Clearing `/dev/shm` made the next restart reset everybody

The manual warned of this, and the model-labelled review of known bugs counted it. An agent [moves its table](../table-in-memory.md) from a disk to `/dev/shm` unasked. If somebody removed it there, the agent ran on, and the loss showed only at its next restart, perhaps weeks later.

**Fix.** Once a beat, and when it stops, the agent looks whether its table and its witness still have names. If not, it copies them to new files and goes on in those.

**Cost.** Three `fstat` calls a beat. The packets wait while a table is copied.

**What is left.** The folder may be cleared in the seconds when no agent runs. Only leaving the table on the disk would cure that. That costs three times the CPU, and loses the table in a kill while the disk is held up.

We also timed a copy back to the disk at an orderly stop. For a full table of the default size, 768 MB, that took 0.54 s, and the next agent's copy 0.60 s. Together they pass the 750 ms that a restart may take, and a kill would not be covered. It was not built.

**Tests.** `test_an_agent_puts_back_what_is_cleared_out_of_dev_shm`. [A later entry](../table-in-run.md) takes up what is left.
