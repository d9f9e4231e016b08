# A short reply overtook a long one at an exit

**Found by** reading the manual, which stated it as a limit.

**How it showed.** With the exit's process paused, a short UDP reply passes in its kernel while the long one before it waits.

**Cause.** A reply that fits no tunnel goes sealed, and nothing holds the flow's later tunnels back at the exit.

**Fix.** With a sealed UDP reply, the host sends a warning: an empty tunnel that names one of 4,096 lanes, by the player's address. The exit's kernel then leaves that lane's datagrams to the process until it has caught up, as on the way in. An exit of 0.5.0 ignores the warning.

That alone did not help. The process sent a tunnel on as soon as it read it, and sealed datagrams only at the end of their batch. It now empties the batch first.

We did not keep the flow sealed until the exit confirms, since a flow that sends more often than once a round trip would never return to the kernel.

**Cost.** One small packet in 10 ms for each lane with long replies, whose other datagrams pass through the exit's process for 30 ms. Each tunnelled reply takes one more lookup in an array.

**Tests.** `test_a_short_reply_waits_for_a_long_one_at_the_exit`.
