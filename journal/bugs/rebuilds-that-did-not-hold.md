# Rebuilds of etcd that did not hold

The tester of the operator's tools found these by following the runbook. Open connections went on in all but the last.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A dark site's member returned with its old keys, and joined the rebuilt cluster. Every node then shunned etcd. | An empty cluster with the same settings has the same ids. | The rebuild refuses the old cluster id while a member is away, and asks for a new token. | `RebuiltMembersTest.NoneMayReturnWithOldData` |
| No running node followed a rebuild on the one machine that was left. | A node takes a new cluster for a stray while most endpoints are silent. | The rebuild refuses that etcd, and the runbook keeps the forced member. | `RebuiltMembersTest.ANewClusterNeedsMostOfTheAddresses` |
| At a shared etcd, an agent marked the rebuilt one as lost. | It compared the rebuild with a revision that another user's writes had raised. | Only the fabric's own writes count. | `test_an_agent_follows_a_rebuild_though_another_user_had_taken_etcd_further` |
| No node followed a second rebuild of a one-member etcd. | The first rebuild's cluster stayed a guess, so the first id's return seemed to prove the node misled. | A rebuilt cluster is no guess. | `test_a_second_rebuild_may_have_the_first_clusters_id` |
| A confirmed release was undone. With `--force`, a lost claim was still renewed beside its port's next owner. | No agent compared its claims with the rebuilt etcd. | Each does, by one read of all claims, also at each later start. | `test_a_rebuild_undoes_no_release_that_the_forwarders_have_missed` |
| Nodes under 20 s old ended, if etcd's machine had died with no RST. | A watch that had not broken counted as proof that the node had come after the loss. | The marked etcd must also have the node's last write. | `test_a_rebuild_ends_no_young_agent_whose_watch_has_died_silently` |

In two of them `status` showed nothing amiss. It now names each forwarder that does not follow etcd. A rebuild takes 3 s longer for each silent member.

That tester also found claims slow after `etcd accept`, while the lost members' addresses are dark. It is a known issue, and no fix was tried.
