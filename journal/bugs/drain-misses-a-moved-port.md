# A drain ended while a moved port still had players

Found by the tester of the operator's tools. A hold keeps the backend that admitted it. After `service apply` had moved its port, `backend drain --wait` of the new service's backend said that no connection was left.

An agent now counts such holds by their ports' present service, and the drain of one backend waits for those too. Giving each hold its new backend was not taken, since a server's id, the limits and the meters go by that field.
The cost is one pass over the table after each start or change of applied services, and one a second while such holds remain. `backend list` still shows them under the backend that admitted them.

Test: `test_a_drain_waits_for_the_players_of_a_port_that_has_moved_to_its_service`.
