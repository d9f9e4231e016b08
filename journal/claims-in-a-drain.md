# A drained backend takes no new claims

**Problem.** A claim overrules a drain, and a drained host granted new ones. With a matchmaker that kept asking, `backend drain --wait` had not ended after 30 s.

**Choice.** A request that would add a port gets 503 with `"draining":true`. A 409 would have sent a matchmaker to the same host's next port.

| Case | Decision | Why |
|---|---|---|
| An owner that has a claim asks for another port. | Refused. | A launcher may use one owner for all its matches. |
| A server claims its own lapsed port again. | Granted. | Its players are still there. |
| `site drain` | No effect. | It drains forwarders, and the site's servers go on taking players. |
| A cordon | No effect. | Kubernetes places no new pod there, and one that is placed needs its address. |

The book hears of a drain in the same note as of the gate's progress, and looks again after its last wait. So a claim that was on its way to etcd does not slip in after the drain has counted none.

**Tests.** `test_drained_claims.py`, and the step `claim_in_a_drain` of `test_random_claims.py`.
