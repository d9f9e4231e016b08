# Faults that were seen, and what came of them

All were found by model-labelled testers, or in campaigns of the simulator.

| Seen | Test |
|---|---|
| A host that loses 70 to 85% of what is sent to it stays alive, and a few players wait up to 11 s. Their packets are lost on its link, and TCP backs off. A verdict by the rate of loss would be a guess, and would reset the players who get through. | `KnownIssueWays.NobodyHangsAtAHostThatLosesMostOfWhatItIsSent` |
| With most hosts and every seated forwarder dead, forwarders with new numbers get no seats until the hosts are retired by hand. They see what new nodes see that a firewall shuts out, and those must take nothing. | `KnownIssueStrangers.GetSeatsThoughMostHostsAndEverySeatedForwarderAreDead` |
| Four quiet UDP flows were reset up to 12 ms late, once, as a site came back 150 ms after losing power. Fifty nodes shared two cores. In the simulator, which has no CPU time, 480 such runs took at most 1.85 s: 3 and 6 sites, 10 to 150 ms apart, dark for 50 to 1,500 ms. | None |

## Seeds that have been traced

Any change to the protocol gives a seed another run, so each of these has a script in place of its seed. They are the runs of commit f6a7d33.

| Seed | Cause | Script |
|---|---|---|
| 97007795 (`site-loss`): a UDP flow is refused in a calm | Two ingresses proposed different hosts, and four sites voted two to two. Their second rounds tied again. | `TwoTiesOfFourFarSitesRefuseNobody` |
| 28 (`cut`): a late answer | The flow began in an even split, on a tuple that a host beyond still held. Its third try came 24 ms short of a newcomer's stay, and its fourth after 2.15 s. | `ASparseUdpFlowOnAHeldTupleInASplitIsAnsweredInTime` |
| 97019075 (`cut`): a late answer | The same. Its third try came 13 ms short. | The same |
| 97013703 (`cut`): a late answer | A steady flow on such a tuple was moved after 1.1 s to another site of its side, where its stay began anew. The sites could share a stay; that was not built. | `AUdpFlowThatMovesWithinItsSideOfASplitIsAnsweredInTime` |
| 97002798 (`one-fault`): a late answer | Its first round died with a site, and its second needed one that lagged. The lookup that followed raised no bar, and so was repeated. Fixed; a far client can still be some 10 ms late. | `OneWithNoTimeForAnotherRoundIsBarredByItsNextLookup` |
| 97006476 (`long`): an address out of reach | [A startup forwarder gave it to a relay](startup-forwarders-ways.md). | `ADetourToAHostThatOnlyItsHeartbeatsHaveNamedUsesNoLocalAddress` |
| 97005653 (`race`): a TCP refusal | [A flood had taken a host's places](last-chances-at-the-gate.md), and a failure forbade a deferral. | `FloodOfSmallHosts.ThatIsOverRefusesNobodyAfterAFailure` |
| 97021091 (`mixed`): a wrong UDP reset | A client with no marks sent one packet to a cut-off site, where its tuple's last flow had stayed. The checks give that no name if the new flow is under a second old. | `AUdpFlowWithNoMarksInheritsNoStay` |
