# Letting the gate reset in a split: built, and not kept

**The bugs.** In a split the ingress guesses from a TCP client's packets where it has been. A client that visits its server's side between two of them [is reset wrongly](forced-resets.md), and quiet, lossy and moving ones are reset late.
A model-labelled reader of the known bugs proposed that the gate decide, since it sees every packet that reaches the server.

**The model.** In `spec/visits.pml` each side is right while clients answer and routers are slow. The ingress is wrong after a short visit, and the gate after lost answers. Neither is wrong in the other's case, but they cannot confer across the split.

| Built | The scripts of these bugs | 40 `cut` runs, which had 1 late reset | The other scripts |
|---|---|---|---|
| With no quorum in sight, the gate probes its TCP clients, and resets those unheard for 1.6 s. The ingress no longer does. | All eight stop showing: the visits, five quiet clients, the lossy one and the change of forwarder. | 3 late resets | 18 fail, many by wrong resets. |
| A skipped IPv4 id begins the stay anew. | The visitors are still reset. IPv6 has no ids. | 1 | Not run. |
| Only ids that run on count toward a stay. | The visitors' script stops showing, and cut-off IPv6 clients are not reset. | 85, in 16 runs | Not run. |

The gate's silence has more causes than a split: its forwarders restart, the router is still moving, or the client's own link is out. A packet at the ingress is evidence, and the lack of one at the gate is not.
Among the failures were `TwoFaults.TheDeathOfTheOnlyBypassIsNotTakenForIsolation`, three of `FalseDeaths` and `EvenSplit.ASilentClientThatSendsJustAfterTheSplitGoesOn`. Those faults are far likelier than two visits.
None of the three changed the hang among [many one-way cuts](long-ways.md). The first did not touch a gate that has a quorum in sight.

**Not built.** The gate could reset, beside the ingress, only a lately active client whose last packet came through a site beyond the cut. That might cure the late resets. It would leave the wrong one, which is the ingress's.
