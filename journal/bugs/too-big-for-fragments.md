# A named target never learnt an IPv6 path's MTU from its fragments

**Found by** the tester of clients, as a regression from 0.5.0. Behind a link of 1,492 bytes, 0 of 50 long replies arrived.

**Cause.** The kernel's programs read no ICMPv6 error that quotes a Fragment header, so "too big" ended at the host.

**Fix.** They step over that header in a first fragment.

**Test.** `test_a_named_target_learns_that_its_ipv6_fragments_are_too_long`.
