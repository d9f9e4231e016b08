# Claims get 503 beside stale forwarders in two sites

The review of claims found this. It is open.

**The attempt.** A site counted as having read a claim once its best forwarder had. The hope was that a stale runner would see that it was behind, and leave its rounds to a better informed site, as it does today.

It ran on real programs: three sites of two forwarders, with one in each of two sites cut off from etcd, and a server at that port on every host. The claim got its 200 at once. But 7 of 40 new UDP players reached another host, and 10 of 40 two seconds later.

**Why.** Some shards have most of their homes at the stale forwarders, and no home there can object. The 503 is right for as long as that is so.

**What would do.** Forwarders could pass the claims to each other, or a stale one could lose its seats. Both are new mechanisms, and neither was built.

Test: `KnownIssueClaims.AreConfirmedThoughOneForwarderInEachOfTwoSitesLacksEtcd`.
