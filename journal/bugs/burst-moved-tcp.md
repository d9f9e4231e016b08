# New flows moved open TCP connections to another container

**Found by** the tester of claims and pods. After 150,000 new flows on other ports, twenty quiet connections reached their port's next match.

**Cause.** Their target was only in a map that evicts, and on a miss the kernel took the port's present one.

**Fix.** On a miss the agent gets the packet, and writes the note again from the hold's [server record](../server-records.md).

**Test.** `test_tcp_players_stay_though_the_kernel_forgets_them` in `tests/kernel/test_next_match.py`.
