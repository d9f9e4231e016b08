# Removed forwarders kept a retired host running

**Found by** the tester of resumption. Forwarders that are removed in most sites, and run on without etcd, are a quorum to each other. They kept a retired host in touch for ever.
The model of reprieves then showed a second way: one removed monitor in the host's own site, beside a site with no monitor (`GAP=1 REPRIEVE=3`).

| Option | Outcome |
|---|---|
| **From 90 s into its wait, each steward tells the host that it has been retired.** | Chosen. The tombstone has the host's id and address, so an etcd that was restored cannot stop a living host. It uses the answer of `Departed`. |
| Tell the removed forwarders. | Not built. They leave no tombstone, so a node on a restored etcd would silence true monitors, and their hosts would stop. |
| Vouch only while most hosts are heard. | Not built. After a mass failure without etcd it would stop the hosts that are left. |
| Never count a host as stopped while removed forwarders may run. | Not built. A machine that died for good looks the same, so its contemporaries' tuples would stay closed for ever. |

## Vouchers

That left the host which no steward reaches, and the guards in the reprieves had begun to [reset players](../reprieves.md#the-guards-are-gone). A removed forwarder cannot know that it has been removed, so the cure had to be the stewards'.

| Option | Outcome |
|---|---|
| **No wait ends within 120 s of any monitor's hearing a voucher:** a removed monitor's report, or a startup forwarder's word that it gives reprieves. | Chosen. It keeps nothing in etcd, and costs nothing unless a voucher runs. The model is safe with it, and has a counter-example without (`IGNORES_VOUCHERS`). |
| Leave only the voucher's site out of the steward's majority. | Unsafe. A clean site whose monitors lag in etcd still hears the removed one, and so keeps it in touch. |
| Ignore a removed forwarder for its first seconds, so that one which leaves in order restarts no wait. | Unsafe. One word at 89 s gives the host 90 s more. Only reports count instead, which few forwarders send. |
| Count no site that has a silent forwarder. | Not built. Dead forwarders stay registered, so a large fabric would retire nobody until an operator had removed them all, and that word would be trusted as it is now. |
| Vouch only with a share of the site's forwarders. | Not built. With two in a site, either one death beside an outage of etcd resets everybody, or it stops all retirements. A share of the whole fabric's fails once the side with etcd adds forwarders. |

**What is left** has nothing to do with removal. If a partition runs through the sites, each side can have forwarders in a majority of them, and the side without etcd sees just what it would had the rest died (`GAP=1`).
That is the known issue `two-fabrics`.

The simulator sees a broken fence only if a flow then moves. `experiments/serves_though_stopped.patch` has it fail as soon as such a host hands its server a packet. About 1,700 random runs had no such packet,
once the resets that a finished agent sends its servers were left out. It has yet to be tried on all the scripted tests.

**Tests.** `APastQuorum.*`, with forwarders that run on, resume together or apart, or reboot. Eight of the twelve fail without vouchers. `KnownIssueTwoFabrics.*` has what is left.
