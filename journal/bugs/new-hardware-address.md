# A new hardware address ended a live container

The tester of [the server records](../server-records.md) found this. The watch took any new hardware address for another container, and ended the players and claims.

It now takes the new address if that comes by the same veth, and is the address of that veth's other end. The same veth alone would not do, since it may lead to a bridge with several containers. A virtual machine's tap has no other end to look at, so there a new address still ends the players.

Test: `test_a_new_hardware_address_ends_nothing` in `tests/kernel/test_changing_containers.py`.
