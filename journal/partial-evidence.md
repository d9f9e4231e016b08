# Resets on old or partial evidence

**Found by** a model-labelled review of 0.3.0, in the simulator.

| Seen | Fix | Test, which fails on 0.3.0 |
|---|---|---|
| A report of 17 s ago completed a majority. | A report counts for 1,150 ms, and the link's round trip. | `FalseDeaths.AnOldReportCompletesNoMajority` |
| "Every host has denied it", though a newer host had it. | Any newer node that is heard or listed shows that the membership lags. Denials prove nothing while a suspect site's hosts are not heard, since a new one would be as silent. | `IngressAnswers.TheOldHostsDenials...` |
| New forwarders buried a live host whose site had none, and which had not heard etcd. It beat to their predecessors. | Monitors send views to the hosts of a silent site, 128 a beat. | `FalseDeaths.NewForwardersFindAHost...` |
| Two forwarders that had lost their seats unawares formed a quorum of the old epoch, and found no vote. | An ingress that knows that it lags needs every site in sight to say "nobody has it". | `UnawareHolder` |

**Cost.** With a lagging membership and a dead home in a live site, a reset for *gone* waits.

**Left.** If the two stale forwarders hear no other forwarder at all, they still reset the connection: `KnownIssueResets.TwoStaleForwardersThatHearNoOtherResetNobody`. They are a last resort only if they have no seats in their own membership. To withhold the proof whenever a membership lags and a site is silent would cure it, but would leave clients unanswered in a site's loss.
