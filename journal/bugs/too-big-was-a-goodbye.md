# An IPv6 datagram that was too big drew the goodbye

**Found by** a tester of the fix for [a host that stops forwarding](host-stops-forwarding.md), before its release.

**Cause.** Every drop in `ip6_forward` counted as a missing route, but that function also drops what is too big for a container's link.

**Fix.** Its drops count only if the kernel gives another reason than their size.

**Cost.** On a kernel that does not describe its reasons, UDP players are not told when the host stops forwarding IPv6, as in 0.6.0.

**Test.** `test_a_first_datagram_that_is_too_big_for_a_container_draws_no_other_error`.
