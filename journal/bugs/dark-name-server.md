# A dark name server held up an agent's stop

Found by a model-labelled tester. With etcd given by name, the agent took 5 to 10 s to end, with its table still locked, so a restart reset its players. Commands failed too, though another member answered.

libcurl waits for its resolver's thread when a request is ended. `CURLOPT_QUICK_EXIT` lets that thread finish by itself.

The cost: a thread for each lookup that hangs, until the resolver gives up. Test: `test_an_agent_stops_at_once_though_a_name_server_is_dark`.
