# Tests that changed with the fixes for containers

| Old | New | Why it is as strict |
|---|---|---|
| `test_known_issue_a_frozen_disk_holds_up_no_container` | `test_nor_does_it_if_the_table_must_stay_there` | The same freeze must now pass, also for a login user. A player who comes during the freeze must outlast a later kill. |
| `test_known_issue_a_containers_replies_follow_a_route_that_a_mark_has_chosen` | `test_a_containers_replies_follow_a_route_that_a_mark_has_chosen` | The same rules must now pass with no datagram lost, and also for TCP, IPv6, fragments, a claim's target and `ct mark`. It waits 10 s for a reply in place of 1 s, but nothing resends a datagram. |
