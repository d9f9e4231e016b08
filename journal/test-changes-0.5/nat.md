# Tests that changed with targets

These expected failures are now ordinary tests, with their bodies and their firewall unchanged: the five of `kernel.host` about TCP after a flush, and in `kernel.udp_nat`
`a_new_agent_knows_the_servers_of_flows_that_nat_has_forgotten`, `a_container_and_the_host_may_use_one_port_for_one_player` and `a_wildcard_servers_replies_count_as_established`.

| Old test | New test | Why it is as strict |
|---|---|---|
| `kernel.udp_nat` waited a second after each flow's start, for the agent's next look. | It does not wait. | It demands more. |
| `test_known_issue_they_are_told_in_time_beside_another_container`, within 4 s | The same as an ordinary test, within 2.5 s | It demands more. |
| `test_with_the_published_port_it_can_before_the_agent_knows_of_it`, and `test_known_issue_a_flow_whose_server_was_unknown_keeps_its_port_through_a_restart`: a server at a new address speaks before any packet has been led there. | `test_a_udp_flow_follows_its_server_to_a_new_target_and_keeps_its_port`, where a claim names the new address and the server speaks first; and `test_a_flow_whose_server_has_moved_keeps_its_port_through_a_restart`, where the player's datagram shows it. | **It is weaker for a published port.** The old code took any container's datagram from the right port for the server's. That guess has gone, so such a server is heard only after its player's next datagram. |
| `KnownIssueSilentServers.AClientThatOnlyListensIsResetInTime` wanted a reset although nothing had happened to the server. | `PlayersTest.AClientThatOnlyListensIsResetWhenItsServerVanishes`, and `test_a_tcp_client_that_only_listens_is_reset_in_time` with a real container | The first demands no reset before the host reports the loss, and one at once afterwards. The second allows 2.5 s, since it runs in real time. |
| `test_a_starting_agent_does_not_wait_to_write_its_mapped_ports` | `test_a_starting_agent_does_not_wait_to_write_its_targets` | The same pipe, in place of the file that is now written. |
| `test_a_starting_agent_does_not_list_a_busy_hosts_nat` looked for a line in the log. | It does not. | The agent lists nothing now. The load and the exchanges are the same. |
| `test_so_is_a_silent_container_in_another_zone_that_sees_its_player_masqueraded` | It also demands the fault, and its end. | It demands more. |
| `kernel.many_flows` | A player that has rested throughout must also hear its server from the right source. | It demands more. |
| `test_an_upgrade_removes_the_rules_and_routes_of_version_0_2_0` | Deleted with its code | An upgrade from 0.2.0 goes by 0.4.0, which removes them. |
| `test_known_issue_a_plain_wildcard_socket_may_ignore_a_question`, `test_known_issue_so_is_one_that_reads_ahead_of_a_drop_rule_in_silence` | Deleted | Each was the second test of a limit. The guarantees name the one that stays. |
