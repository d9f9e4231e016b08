# Trying to keep a lone site's hosts running

A site that hears neither a majority nor etcd for 90 s [resets its players](bugs/fence-without-a-quorum.md). The model-labelled review of known bugs objected that this is needed only because tuples are given away by the clock. We tried three ways round it in `spec/fence.pml`.

| Attempt | Result |
|---|---|
| A host runs on while its own site's monitors hear it (`OWN_SITE_VOUCHES`). | Unsafe. The other sites count it as stopped after 120 s. |
| Also, nobody retires a dark site's hosts for silence (`SPARES_DARK_SITES`). | Unsafe. An operator's retirement, or one that met a lease, still becomes final by the clock. |
| Also, no wait makes a dark site's host count as stopped (`ONLY_ON_PROOF`). | Safe. |

So the review is right: the fence is a choice. We did not build the third, because its price falls on the loss of one site, which is the product's main job, and its gain comes only after the loss of a majority.

- A site that has burnt down never gives the proof. Its players' tuples would stay closed for good, where the manual promises 120 s for TCP and 280 s for UDP.
- Its hosts could never lapse. Any later rebuild with no deposit or ledger for them would close its shard for good.
- Nodes of 0.5.0 retire by the clock, so no host could rely on the new rule while one of them might run.

An operator's word that a site is off would mend the first two, but a wrong word would then mean a second server.

**Test.** `KnownIssueFence.TheLastSiteKeepsItsConnectionsWithoutEtcd` stays an expected failure.
