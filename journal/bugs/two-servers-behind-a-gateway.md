# Two containers behind one gateway passed for one

The tester of clients found this. A port was published anew, netfilter was flushed, and its open UDP flows moved to the second container.

**Cause.** An equal hardware address counted as one container with a new IP address. Here it was the gateway's.

**Fix.** It counts only for a container that has a device of its own on the host.

Test: `test_two_servers_behind_one_gateway_are_told_apart`.
