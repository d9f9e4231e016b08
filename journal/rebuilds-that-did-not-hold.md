# Four rebuilds of etcd that did not hold

The tester of the operator's tools found these by following the runbook. Open connections went on in each, but nothing could change.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A dark site's member returned with its old keys, and joined the rebuilt cluster. Every node then shunned etcd. | An empty cluster with the same settings has the same ids. | The rebuild refuses the old cluster id while a member is away, and asks for a new token. | `RebuiltMembersTest.NoneMayReturnWithOldData` |
| No running node followed a rebuild on the one machine that was left. | A node takes a new cluster for a stray while most endpoints are silent. | The rebuild refuses that etcd, and the runbook keeps the forced member. | `RebuiltMembersTest.ANewClusterNeedsMostOfTheAddresses` |
| At a shared etcd, an agent marked the rebuilt one as lost. | It compared the rebuild with a revision that another user's writes had raised. | Only the fabric's own writes count. | `test_an_agent_follows_a_rebuild_though_another_user_had_taken_etcd_further` |
| No node followed a second rebuild of a one-member etcd. | The first rebuild's cluster stayed a guess, so the first id's return seemed to prove the node misled. | A rebuilt cluster is no guess. | `test_a_second_rebuild_may_have_the_first_clusters_id` |

In two of them `status` showed nothing amiss. It now names each forwarder that does not follow etcd. A rebuild takes 3 s longer for each silent member.
