# The kernel's tunnels went round IPsec

**Found by** reading the manual, which said so in one line. With a policy between a forwarder and a host, the sealed datagrams were encrypted, and open connections' packets were not.

**Cause.** The programs put a tunnel straight on the device. Linux applies its policies only to what it routes.

**Fix.** Each node follows its machine's policies by netlink. To a peer that one covers, in either direction, it sends no tunnel of players' packets or replies. The socket carries them. A bypass of higher rank is honoured, and a doubt counts as covered.

**Not shown.** The test machine's kernel has policies, but no ESP. So the test shows that the tunnels stop and the players go on, and nobody has seen the encrypted packets.

**Cost.** Such peers get the speed of user space. After a policy is added, tunnels go on for up to 15 ms, and replies for 55. The kernel's echo is no IPsec packet, so under a policy a silent agent counts as a dead host, as it did before.

**Test.** `test_no_tunnel_goes_round_a_policy`.
