# Changed tests: claims, repeated resets and the drill's status

| Old test | New test | Why it is as strict |
|---|---|---|
| `test_known_issue_nor_does_one_that_ended_before_its_first_claim` | The same, as an ordinary test | It passes. |
| `test_nor_does_one_that_names_no_namespace_if_the_agent_has_seen_it_run` | `test_nor_does_one_that_names_no_namespace`, `test_a_containers_process_gets_only_a_claim_that_lapses` | Its last line granted `ttl_s=0` to a container. The new test demands 400, and that the same claim with a time is granted and lapses. |
| Three tests in `test_claims.py` that gave a container `ttl_s=0` | The same with `ttl_s=3600` | No claim lapses within either test, and every assertion is unchanged. |
| `test_a_killed_container_does_not_keep_the_claim_that_its_successor_releases` | The same, with a successor on the host | Only a process of the host can still give a shared claim `ttl_s=0`. The waits and assertions are unchanged. |
| Two tests of `ClaimBook` in `etcd_faults_test.cc` | The same, with a stand-in for the gate and the forwarders | They are about etcd's members, and their assertions are unchanged. |
| `NotifierTest.NoCopyOfARstWaits` | `NoCopyOfARstWaitsIfItsTupleMayOpenAgain`, `OnlyADeadHostsRstIsRepeatedLater` | The old assertions stay, for a host whose tuples may open. The second test demands that no other kind of RST is repeated. |
| `KnownIssueVerdicts.ADeadlineThatTheRouterUsedUpBreaksARun` | `Report.ARunWithAnExcusedMissIsNotHeld`, `test_a_run_whose_router_uses_up_the_deadline_is_not_held` | They demand the verdict `excused` and the status 4, which are neither `held` nor 0. |
| `Report.TheVerdictsLineNamesWhatWasExcused` | The same, with the new line | It still compares the whole line. |
| CI's drills, the spread and packaged drills, `bench/loss.py`, `bench/capacity.py`, `tests/upgrade/run` | They accept `excused` | Such a run was `held` before, so they pass exactly the same runs. |
| The files of `tests/control/fixtures.cc` | They have `udp_timeout_ms` | The tests of etcd's warnings still demand exact lists. Two expected line numbers are one higher. |
