# Wrong resets that a deadline forces

Listed by a model-labelled review of 0.3.0, and gone over again when their tests were written. In each row every node that could act sees the same in both runs.
The tests are `KnownIssueResets.*`.

| Test | The run that is reset wrongly | Its twin, which is owed the reset | Way out |
|---|---|---|---|
| `UdpFlowsOfAnIsolatedSiteGoOn` | A site is cut off, and goes on serving its UDP flows. | It has died, and they send nothing more. | None: a dead site's clients are owed their error in 2 s. |
| `AUdpFlowThatOpensAsItsHostIsCutOffGetsItsSecond` | Its `Admit` is held up into a cut's first 400 ms, and the cut soon ends. | The site died before the `Admit` came. | Only a late refusal of every flow that is offered to a dying site. |
| `AStarvedHostKeepsItsClients` | The agent does not run for over 1.15 s. | The host has died. | None, for the same reason. |
| `AUdpFlowWithNoMarksInheritsNoStay` | The tuple's next flow sends to the site where the last was cut off. | It is the same flow. | Only sending no error in a split. |
| `AUdpFlowOutlivesLatePacketsOfItsTuplesLastFlowAtAnotherSite` | The network delivers an ended flow's packets, a second apart, to a forwarder that has not seen them. | The flow lives, and sends those very bytes. | Likewise. |
| `AClientThatVisitsACutOffSiteTwiceGoesOn` | It is served between its packets, which show no sign of that. | It stays. | Likewise. |

The last three are forced only by the deadline for resets in a split. Giving that up would leave every cut-off UDP flow in silence until the repair or its own time-out.

A sparse UDP client that the fabric's own routes send across a split was on this list. It [now waits](seen-stays.md) for its third packet.

## An independent reading

A model-labelled reader who wrote none of this checked the arguments.

| Case | Verdict |
|---|---|
| An isolated site's UDP flows; a dead host's UDP tuples; the long refusals after lost votes | Forced. |
| Clients with no marks; late copies; the error's trip; two visits | A choice. Only the deadline in a split forces them, and a wrong reset is worse than a late one. For clients with marks, the gate could tell the second and third apart. |
| A connection that opens in a cut | The two runs are not alike as written. The gate could admit for less silence, at the price of refusals. |
| A starved host | Not forced at 1.5 s. Resetting at the last moment would spare pauses of up to about 1.8 s. |

## What was tried for the second row

| Way out | Result |
|---|---|
| The gate holds back a tuple's next flow | [Built](bugs/errors-on-their-way.md). It cures the error's trip, with or without marks. |
| The site knows that it has sent its clients away | [Built](sent-away.md). It cures most of the simulator's two visits. |
| Fingerprints show late copies | [Built](bugs/late-copies.md), for those that the same forwarder has seen. |
| No pause of 250 ms counts toward a UDP stay, unless the ids run on | Built, and not kept. See below. |
| A ping from the service address shows where a UDP client is routed | Not built. Many clients answer none, and the reply may reach another forwarder. |

The fourth is aimed at the three scripts that are left, whose clients are sparse. But every sparse IPv6 or unmarked UDP flow across a plain split then gets no error at all:
of 500 `cut` runs, 26 had a late reset in place of 9. And it does not cure the kind. In `overlap` seed 5000087 a client that sent every 100 ms was served for single packets, which looks like loss.
No rule can spare that client and still reset one that sends steadily over a lossy link.

## The other two

**A starved host.** Built, and not kept: a lone host's verdict came after 1.6 s of silence, or sooner on long links. That spared the pause of 1.5 s, and 1,000 simulated runs had no more late resets.
But `TwoFaults.AHostThatDiesJustBeforeItsSiteIsResetWithTheSite` failed, and every host's death had up to 450 ms less margin for a loaded machine. It was not run on one. A pause of 1.6 s was still reset.

A word from the host's kernel was not built. It could show that the agent exists, but not that it will run again, and an agent that hangs for good passes no packet: its clients are owed their reset within the same 2 s.

**A connection that opens in a cut.** Cured for TCP. A delayed `Admit` is itself a word from its ingress, so the gate now goes by the silence of the ingress's site too.
With no quorum in sight, it admits nothing once that leaves no second before the other side's reset. In a sweep of links of 40 to 160 ms, lags of up to 600 ms and cuts of 1.1 to 1.8 s, 163 connections were reset too young before, and none after.
The cost is a refusal or a second SYN for those. To stop at the first suspicion, whatever the link, turned clients away that `UnseenClients` and `OneWay.HostsOutlive...` require to be served.
`ALateAdmit.OpensNoTcpConnectionThatIsResetWithinItsSecond` failed before. A UDP flow's answer is due sooner, since it counts from its first packet, so that case is only narrower.
With trips of 160 ms that is known 360 ms into the cut, so a connection can still open at 520 ms. Its second then ends after the last repair that the reset can wait for. That narrows the case, at the price of refusals, and does not end it.
