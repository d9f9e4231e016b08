# Two resumed forwarders told each other for ever that their numbers were outdated

**Found by** `--seed 103009030` at commit 6ed565cc, which never ended.

**Cause.** Both wall clocks had stepped back, and no third node could be heard. Each took the other's `Outdated` for a replay, and answered it with its own.

**Fix.** The word goes in a datagram of its own, straight to the sender. Such a datagram is read whatever its number, and is never answered. A replay of it can only move numbers forward, once.
Pacing the answers would have ended the storm, and left the two deaf to each other. If the word could be relayed, three such nodes would pass it round in a ring.

A run of the simulator now fails if it has 200,000 events for each site in one second. The busiest of 200 ordinary runs had 120,000 in all.

**Test.** `Resumption.TwoWhoseWallClocksHaveSteppedBackHearEachOtherAndRaiseNoStorm`.
