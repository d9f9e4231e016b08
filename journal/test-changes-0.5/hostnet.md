# Tests of a game host's routes and filters

All were in `tests/kernel/test_uplinks.py`. Those of gateways have moved to `test_gateways.py`, to keep each file well within its time limit.

| Old test | New test | Why it is as strict |
|---|---|---|
| `test_known_issue_nor_does_one_on_a_fifth_way_out` | `test_nor_does_one_on_a_fifth_way_out` | It allowed a refusal, and now demands service. `test_an_earlier_filter_that_no_link_is_left_for_is_a_fault` covers the fault. Both are skipped before Linux 6.6, as the test beside them was. |
| `test_known_issue_a_silent_gateway_is_noticed_beside_a_sound_one` | `test_a_silent_gateway_is_gone_round_beside_a_sound_one` | The old one shortened Linux's timers, gave 24 UDP flows 3 s, and allowed errors. The new one keeps the usual timers, allows 6.5 s, and demands that 24 UDP flows and 24 TCP connections all go on, with two cards, one card, or next-hop objects. |
| `test_known_issue_so_it_does_on_a_host_that_forwards` | `test_so_it_does_on_a_host_that_forwards_if_its_uplink_is_named` | The same host and demands, with `servers.uplink` set. Without it the fault stays, as `test_a_containers_route_hides_no_missing_default` demands. |
| `require_device_type` | The same | It named a device `a`, which `ip` reads as `address`, so the tests of a VLAN and a macvlan were always skipped. They now run where the kernel has the module. |
