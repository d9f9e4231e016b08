# Another user could take an absent node's admin port

Found by a model-labelled review of 0.3.0, by reading. The commands sent their token to whoever listened, and believed its answers.

They now send none. They fetch a challenge that is the process's own, sign the request with it and with the address, and believe only a signed answer. Until etcd shows a fabric of 0.4.0 they fall back to the token, so that they work in the upgrade.

A model-labelled tester found that this made a claim's renewals at an agent of 0.3.0 depend on etcd. `claim --while` now keeps etcd's last answer until it gets another, or the agent signs one:
`test_a_running_claim_is_renewed_at_an_old_agent_without_etcd`. A command that starts while etcd is out sends the token only to a port of its own machine on which nobody listens but root or the owner of `state_dir`, who can read the key anyway:
`test_a_new_command_reaches_an_old_agent_without_etcd`, `test_another_users_listener_gets_no_token_without_etcd`.

Prometheus and game servers that use `curl` still send their lesser tokens. For them the cure is a port below 1024, which no other user can bind; the unit then needs `CAP_NET_BIND_SERVICE`.
To make that the default was weighed for 0.6.1, and not built. It would mend no file that exists, and new files would break the firewall rules, scrape lists and `curl` lines that users have taken from the manual.

The cost is a second request. Test: `test_whoever_has_an_absent_nodes_admin_port_gains_nothing_and_is_not_believed`.
