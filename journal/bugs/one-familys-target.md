# A claim with one family's target gave the other family's players to another server

**Found by** the tester of clients and connectors. The backend's target served the IPv6 players of a port that was claimed with an IPv4 target.

**Cause.** Targets were chosen for each family apart.

**Fix.** A claim that names any target refuses the players of a family for which it names none.

**Test.** `test_clients_that_return_from_their_old_ports_meet_only_the_new_match` in `tests/kernel/test_next_match.py`, which relies on that refusal.
