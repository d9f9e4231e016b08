# A container that came and went while the watcher waited passed on its players

**Found by** a tester of games, once by chance while the kernel's network lock was busy, and then by stopping the watcher's thread.

**Cause.** The first container that answered the watcher counted as the flows' own.

**Fix.** The kernel notes the hardware address to which a flow's datagrams go. Once a flow has been answered, the packet thread gives that to the watcher, which takes a first answer from another for a successor. A published port's answered flow also waits for the watcher whenever that address changes.

**Not chosen.** Delivering nothing until the watcher has heard a container would make players late whenever containers start.

**What is left.** A named target's datagrams pass until the watcher is back. A successor with the same hardware address is not noticed in such a stall.

**Cost.** A published port's UDP flows pause for up to 0.6 s when their next hop's hardware address changes. A named target's first datagrams take two more lookups.

**Test.** `test_a_container_that_comes_and_goes_while_the_watch_waits_passes_on_no_player`.
