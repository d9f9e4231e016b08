# Replies that left a host in an unusual way

Found by a model-labelled review of 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| With routing by mark, no SYN-ACK arrived. | The reply was routed again, without its mark. | It keeps the hardware addresses that the host chose. |
| Replies left by the card beneath a macvlan. | The filter ran on both devices, and the lower won. | A reply is marked as seen. |
| By a device with no address, replies passed unseen. | Only devices with addresses were hooked. | So are those with a gateway. |
| So they did behind an earlier tc filter for the game's port. | The agent's test packets had port 0. | They have each service's first and last port. |
| The host's own IPv6 connections came from the anycast address. | The kernel preferred it to an address on `lo`. | It is deprecated. |
| An `ip6tnl` device closed the host. | Its hardware address did not fit `sockaddr_ll`. | There is room. |

**Cost.** The agent lists up to about 2,000 routes of each family five times a second.

**A filter for a port within a range** went unnoticed, and testing every port would close a host for a filter that matches only its SSH port. So the program also runs at the hook that Linux 6.6 has ahead of all filters.
That copy goes with the agent's process, and leaves the test packets to the one that stays. Other traffic is now parsed twice. On earlier kernels the bug is still open.

**Test.** `tests/kernel/test_uplinks.py`. Those of the first, third, fourth and fifth rows fail on 0.3.0. The macvlan's needs a module, and has not yet run on a kernel with that; the last row has no test.
