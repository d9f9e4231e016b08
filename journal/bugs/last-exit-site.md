# `site remove` took some hosts' only exit

**Found by** the testers of the operator's tools and of field setups. `status` said that a site could be lost, the removal exited with 0, and all 24 players of other sites' hosts were reset.

**Cause.** Each guard had its own list of what can go wrong, and none could know of `exit_sites`, which etcd did not have.

**Fix.** A host registers its exit sites. `outlook_after` is the one judge of what a fabric would lack after a loss, for `status` and for each guard, and it also gives the premise of the write. A site that is being removed is no exit for others. The removal looks again before it retires the forwarders.

**Cost.** An optional field in a registration. A host's exits are known only once its agent is upgraded.

**Test.** `SafetyTest.AHostsLastExitIsNeitherLostNorRemoved` and `test_a_hosts_only_exit_is_not_removed`.
