# Wrong resets that a deadline forces

Listed by a model-labelled review of 0.3.0, and gone over again when their tests were written. In each row every node that could act sees the same in both runs.
The tests are `KnownIssueResets.*`.

| Test | The run that is reset wrongly | Its twin, which is owed the reset | Way out |
|---|---|---|---|
| `UdpFlowsOfAnIsolatedSiteGoOn` | A site is cut off, and goes on serving its UDP flows. | It has died, and they send nothing more. | None: a dead site's clients are owed their error in 2 s. |
| `AConnectionThatOpensAsItsHostIsCutOffGetsItsSecond` | Its reply leaves late in a cut's first 400 ms, on long links, and the cut soon ends. | The site died just after a prompt reply. | None, for the same reason. |
| `AStarvedHostKeepsItsClients` | The agent does not run for over 1.15 s. | The host has died. | None, for the same reason. |
| `AUdpFlowWithNoMarksInheritsNoStay` | The tuple's next flow sends to the site where the last was cut off. | It is the same flow. | Only sending no error in a split. |
| `AUdpFlowOutlivesLateCopiesOfItsTuplesLastFlow` | The network delivers an ended flow's packets there, a second apart. | The flow lives, and sends those very bytes. | Likewise. |
| `AUdpFlowOutlivesTheErrorOfItsTuplesLastFlow` | The flow ends after the packet that draws its error, and the next is answered first. | It stays. | Likewise. Or the gate could hold back a new socket's packets for a trip, if a hold kept the last mark. That was not built. |
| `AClientThatVisitsACutOffSiteTwiceGoesOn` | It is served between its packets, which show no sign of that. | It stays. | Likewise. |

The last four are forced only by the deadline for resets in a split. Giving that up would leave every cut-off UDP flow in silence until the repair or its own time-out.

A sparse UDP client that the fabric's own routes send across a split was on this list. It [now waits](seen-stays.md) for its third packet.

## An independent reading

A model-labelled reader who wrote none of this checked the arguments.

| Case | Verdict |
|---|---|
| An isolated site's UDP flows; a dead host's UDP tuples; the long refusals after lost votes | Forced. |
| Clients with no marks; late copies; the error's trip; two visits | A choice. Only the deadline in a split forces them, and a wrong reset is worse than a late one. For clients with marks, the gate could tell the second and third apart. |
| A connection that opens in a cut | The two runs are not alike as written. The gate could admit for less silence, at the price of refusals. |
| A starved host | Not forced at 1.5 s. Resetting at the last moment would spare pauses of up to about 1.8 s. |

None of these ways out has been tried yet.
