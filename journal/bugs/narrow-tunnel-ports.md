# A narrow member of an ECMP group kept losing long packets

**Found by** reading the checks of size, which leave only from the forwarder's own port. A test then showed it.

**Cause.** The kernel's tunnels have 15 more source ports. Those were judged only by their share of lost packets, and one long packet in 500 is too few.

**Fix.** Each port in use carries a tunnel that is padded to the greatest length: at first, after a loss, and every 5 s. Three misses beside a heard one from the forwarder's own port move its flows there, until one is heard again.

**Cost.** Up to 100 long datagrams a second from each forwarder's thread, or 1.2 Mbit/s. With thousands of hosts a lap therefore takes minutes. An agent of 0.5.0 drops them as unauthenticated, which gives no verdict. A player's packet meets no new code.

**Test.** `test_long_packets_leave_a_narrow_member_of_an_ecmp_group`, which was an expected failure.
