# A renumbered container's UDP players hung for 30 s

The tester of [the server records](../server-records.md) found this. A container moved to another IP address and served newcomers there. The watch took their replies as a sign that its answers for the old address were waiting in a queue.

That excuse now ends when the same link answers a later question for another address of the same family. A container that goes on sending from an address that is no target still has the 30 s.

Test: `test_players_of_a_former_address_are_told_while_newcomers_play` in `tests/kernel/test_changing_containers.py`.
