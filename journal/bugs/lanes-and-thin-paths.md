# Late or refused under one fault

**Found by** a model-labelled review of 0.3.0, in the simulator.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A calm refusal under one broken path | A lane's relay that reached no other site had only the way back, which was forbidden. | It may send the message back, to go directly. | `LanePaths.ALanesRelay...` |
| Deliveries up to 2.5 s late | Busy paths took the spare pings, so a thin one was found broken late. | A path in use is pinged every 200 ms at least. | `LanePaths.AThinPath...` |
| Late answers with one site dark and one lagging | Bars lapsed before their answers came. | Repeated and barring reads take the tunnel's channel. | Only campaigns showed it: 8 late runs of 1,200, and then 1. `TwoFaults.NewUdpFlowsAreAnswered...` has its shape, but passes on 0.3.0 too. |
| Resets at 2.0 to 2.15 s beside a lagging site | A lookup that was a millisecond short of giving up on the homes slept for another round trip. | It wakes when they are overdue. | `TwoFaults.ALaggingIngressGivesUp...`, which passed on its one seed and failed on 19 of 30 others |

**Cost.** Up to five more pings a second on each thin path. That was not measured at scale.
