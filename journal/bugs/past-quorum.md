# Removed forwarders kept a retired host running

**Found by** the tester of resumption. Forwarders that are removed in most sites, and run on without etcd, are a quorum to each other. They kept a retired host in touch for ever.
The model of reprieves then showed a second way: one removed monitor in the host's own site, beside a site with no monitor (`GAP=1 REPRIEVE=3`).

| Option | Outcome |
|---|---|
| **From 90 s into its wait, each steward tells the host that it has been retired.** | Chosen. The tombstone has the host's id and address, so an etcd that was restored cannot stop a living host. It uses the answer of `Departed`. |
| Tell the removed forwarders. | Not built. They leave no tombstone, so a node on a restored etcd would silence true monitors, and their hosts would stop. |
| Vouch only while most hosts are heard. | Not built. After a mass failure without etcd it would stop the hosts that are left. |
| Never count a host as stopped while removed forwarders may run. | Not built. A machine that died for good looks the same, so its contemporaries' tuples would stay closed for ever. |

**What is left.** If no steward reaches the host, the removed forwarders and the host see just what they would see had etcd and all other nodes died, and then they must go on. That stays a known issue.

**Tests.** `APastQuorum.KeepsNoRetiredHostRunningThatAStewardReaches`, which was the expected failure, and `KnownIssuePastQuorum.*`, which now also breaks those paths.
