# A short reply overtakes a long one at an exit

**Found by** reading the manual, which stated it as a limit.

**How it showed.** With the exit's process paused, a short UDP reply passes in its kernel while the long one before it waits.

**Cause.** A reply that fits no tunnel goes sealed, and nothing holds the flow's later tunnels back at the exit.

**Fix.** None yet. Two designs were thought through, and neither was built. If the host keeps the flow sealed until the exit confirms, a flow that sends more often than once a round trip never returns to the kernel. The mirror of the way in would work: mark the first tunnel after a sealed reply, and let the exit's program leave that player's tunnels to the process until it has caught up. That needs a `Handling` and a table of `LeftAt` in `src/kernel/exit.cc`, and a bit in `ReplyHeader`.

**Cost.** None so far.

**Tests.** `test_known_issue_a_short_reply_waits_for_a_long_one_at_the_exit`.
