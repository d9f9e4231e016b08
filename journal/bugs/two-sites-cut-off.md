# Two of six sites are cut off together

**The problem.** With six sites, a `partition` of two of them for 4 s reset the quiet UDP flows that were served within those two, in every run: 12 of 300 flows in the run that was read.
Their errors all left 3.5 s into the cut. That is the proof *dead*: four sites are a majority, so they gave the other two their verdict. A timer then ended every flow that they had not seen since.

**The first guess was wrong.** It looked like the [forced case](../forced-resets.md) of one isolated site, and the two runs are indeed alike: two sites that die together look like two that are cut off.
But that case is forced by a deadline, and none covers the loss of two sites. The timer missed the 2 s anyway. It only bet that a router has moved all players by then, and that each has sent something since.

| Option | Two sites are cut off | Two sites die together |
|---|---|---|
| An error after 3.4 s, as before | Live flows are reset, if the cut lasts that long. | Quiet clients are told 1.4 s late. |
| A longer timer | The same, for longer cuts | Later still |
| **No error but in answer to a datagram** | All go on. | A quiet client is told when it next sends. |

A wrong reset is worse than a late one, so the timer is gone. Clients that keep sending are told as early as before. A client that never sends again is never told, as when the dead sites leave no majority.

**Tests.** `WaitingFlows.UdpFlowsWithinTwoSitesThatAreCutOffTogetherGoOn` failed for every cut of 3.6 s or more. `UdpFlowsOfTwoSitesThatDieTogetherEndAtTheirNextDatagram` is its twin.
