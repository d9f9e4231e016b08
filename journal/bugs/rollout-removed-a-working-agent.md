# A rollout deleted a host's working agent

The tester of what the product assumes of Kubernetes found it. A host lost its IPv6 route for 35 s during a rollout, and all 16 of its IPv4 players were reset.

**Cause.** A DaemonSet that surges keeps an old pod only while that is ready, and the readiness probe failed on any fault. Kubernetes has other reasons to delete a pod early too,
such as the undoing of a rollout whose new pod has taken over but is not ready yet.

**Fix.** The probe is `ready --running`, which passes whenever an agent answers. The startup probe still fails on a fault, so a bad release stops its rollout. And with `--kubernetes`, the supervisor
does not pass SIGTERM on: its agent serves until another pod takes over. An older pod that stands by sees `leaving.lock`, and takes over at once.

**Cost.** A pod with no successor, as at an uninstall, ends only with its grace period of two minutes. The rollout that installs this still replaces pods that have the old probe.

**Tests.** `test_a_pod_stays_ready_for_as_long_as_an_agent_answers`, `test_a_deleted_agent_serves_until_its_successor_has_come` and `test_a_rollout_that_is_undone_midway_hands_back`.
