# A partition through the sites made two fabrics

**Found by** the model of reprieves, as [what was left](past-quorum.md) after vouchers.

**How it showed.** A host and forwarders in a majority of the sites lost etcd and all the other forwarders. After two minutes the side with etcd counted the host as stopped, and later gave its tuples away, while the host served on.

**Cause.** Two majorities of sites share a site, but need not share a forwarder. Each side saw just what it would had the other died, so one of them has to doubt what it sees.

| Option | Outcome |
|---|---|
| **While a majority of the sites each have a registered forwarder that is dead, a steward counts those as a voucher.** | Chosen. The model is safe with it (`SPLIT=1`), and has a counter-example without. The silent host is still retired at 120 s, with no proof, so its name and claims are free as before. |
| The side without etcd stops its hosts. | Not built. Dead forwarders beside an outage of etcd would reset everybody. |
| Count only forwarders that died at about the host's time. | Not built. A partition may grow in steps. |
| Give no tuple away without proof. | Not built. One burnt site would then need an operator. |

**Cost.** While a majority of the sites have a dead forwarder, a silent host's tuples stay closed, and a rebuild that lacks its votes waits. That lasts until the host or enough forwarders return, or an operator removes dead forwarders, and 120 s more. A burnt site alone is no such majority. Of three sites, a burnt one and one more dead forwarder are.

A tester of the fixes showed that cost on real programs. With one site of three and one more forwarder dead, half of all new TCP players were still refused after 330 s, where 0.6.0 recovered at 186 s. The fix stays, since a second server is the greater harm.

**What is left.** A forwarder that is not registered is not missed: one that an operator has removed though it runs, or one that starts beyond the partition after an orderly stop.

**Tests.** `TwoFabrics.*`, and `KnownIssueTwoFabrics.*` for what is left.
