# A container with a bandwidth limit lost its players' datagrams

**Found by** the tester of field setups. While others downloaded, 10 to 26% of a player's datagrams never arrived.

**Cause.** ARP answers wait in the shaper's queue, and one that was 150 ms late made the kernel drop the target's datagrams.

**Fix.** Nothing is dropped before the verdict of 1.2 s. A container is not silent while its device on the host still receives packets, which Linux counts ahead of any queue. That excuses it for 30 s at most, so one that loses only one of its addresses is noticed that late. All 750 datagrams now arrive, also at 1 Mbit/s. Answers now count only from the target's own link.

**Test.** `test_one_whose_arp_answers_are_held_up_loses_nothing` in `tests/kernel/test_replaced_containers.py`.
