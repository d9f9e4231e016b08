# A silent client that missed its RST after a quick reboot hung

**Found by** the author of [the later resets](later-resets.md), as what they left. A host rebooted within 200 ms, and its silent clients' links lost 5 ms just as the RSTs came. All hung.

**Cause.** The later RSTs go only while the tuple cannot open again, since [a late RST closes the next connection's NAT mapping](copies-of-a-rst.md). A reboot opens the tuples at once. A handover also dropped the RSTs that waited.

**Fix.** Such a client gets a probe after 900 ms, when one that came back at once has had its answer. An open client answers, and is reset as *gone*. The probe is two bare ACKs just behind the window, with opposite acks, since a NAT passes only one.
It is no SYN-ACK, which could end a next connection on FreeBSD 9, and its number is not 0, so conntrack does not pass a connecting client's RST. A handover now carries the queues. After a crash the homes take over, as before.

**Cost.** Two packets for each client of a rebooted host, and their answers. Handover 8 has the queues. A NAT that believes any RST costs a client that is connecting at that very moment one more SYN (reasoned, not run).

**Test.** `LaterResets.ASilentClientOfARebootedHostIsResetThoughItsLinkLosesFiveMilliseconds`, which was an expected failure. The handover has no test of its own.
`NotifierTest.NoCopyOfARstWaitsIfItsTupleMayOpenAgain` demanded no packet at all. It now demands no RST, and exactly those two ACKs.
