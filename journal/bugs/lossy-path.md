# One lossy path inside a site is never gone round

**Found by** a model-labelled tester. With 25 to 80% of the packets from one forwarder to one host lost, TCP stalled for 7 to 30 s under a healthy status. Nobody was reset. A path that loses everything costs 0.28 s once.

**Cause.** A path is broken only after 200 ms with no pong, and any one pong mends it. Datagrams are sent twice only between sites.

**Open.** No cure was tried. To hold down a path that keeps breaking would miss the lower rates, at which four pings in a row are seldom lost.
And a host that is only slow breaks its paths too, so it would lose the kernel's tunnels for the whole hold-down, just when it is short of CPU. A cure needs each path's own rate of loss, and a relay that is known to do better.

**Test.** `KnownIssueLossyPath.IsGoneRound`.
