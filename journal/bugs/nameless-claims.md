# Claims with no name counted as one server's

**Found by** the review of the known issues. The next match at a target got the last one's quiet players if neither claim had an owner or a process.

**Cause.** Two empty names were equal.

**Fix.** Such a claim is a server of its own. Another port's claim of its target gets 409 until it has lapsed, and then ends its flows. On the host, a new socket gets none of its players.

**Cost.** One server with two ports at a target, or one that reopens its socket, needs an owner or `shared`. In a container, the same request for the same port cannot be told from a renewal, which stays a limit.

**Tests.** `test_a_claim_with_no_name_is_a_server_of_its_own`, and `test_a_new_socket_gets_a_matchs_players_only_by_its_claims_name`.
