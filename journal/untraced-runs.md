# Faults that were seen, and what came of them

All were found by model-labelled testers, or in campaigns of the simulator.

| Seen | Test |
|---|---|
| A host that loses 70 to 85% of what is sent to it stays alive, and a few players wait up to 11 s. Their packets are lost on its link, and TCP backs off. A verdict by the rate of loss would be a guess, and would reset the players who get through. | `KnownIssueWays.NobodyHangsAtAHostThatLosesMostOfWhatItIsSent` |
| With most hosts and every seated forwarder dead, forwarders with new numbers get no seats until the hosts are retired by hand. They see what new nodes see that a firewall shuts out, and those must take nothing. A challenge through etcd would not tell the two apart, since the old nodes may have lost etcd by the same cut: `Strangers.TakeNothing*` is that twin. | `KnownIssueStrangers.GetSeatsThoughMostHostsAndEverySeatedForwarderAreDead` |
| Quiet UDP flows were reset up to 90 ms late as a site came back from a power cut. [Traced since](bugs/a-verdict-undone.md). | `ASitesForwardersReturnFirst.AndQuietFlowsAreResetInTime` |
| With one site of three dead, a forwarder restarts 0.7 or 1.5 s later. UDP flows that had been offered to the dead hosts are refused after up to 2.9 s. The verdict needs both sites that are left, and the new monitor must first listen for 1,150 ms. No cure was built. | `KnownIssueDeadlines.AUdpFlowIsAnsweredInTimeThoughAForwarderRestartsAfterASiteOfThreeDies` |

## Seeds that have been traced

Any change to the protocol gives a seed another run, so each of these has a script in place of its seed. They are the runs of commit f6a7d33.

| Seed | Cause | Script |
|---|---|---|
| 97007795 (`site-loss`): a UDP flow is refused in a calm | Two ingresses proposed different hosts, and four sites voted two to two. Their second rounds tied again. | `TwoTiesOfFourFarSitesRefuseNobody` |
| 28 (`cut`): a late answer | The flow began in an even split, on a tuple that a host beyond still held. Its third try came 24 ms short of a newcomer's stay, and its fourth after 2.15 s. | `ASparseUdpFlowOnAHeldTupleInASplitIsAnsweredInTime` |
| 97019075 (`cut`): a late answer | The same. Its third try came 13 ms short. | The same |
| 97013703 (`cut`): a late answer | A steady flow on such a tuple was moved after 1.1 s to another site of its side, where its stay began anew. The sites could share a stay; that was not built. | `AUdpFlowThatMovesWithinItsSideOfASplitIsAnsweredInTime` |
| 97002798 (`one-fault`): a late answer | Its first round died with a site, and its second needed one that lagged. The lookup that followed raised no bar, and so was repeated. Fixed; a far client can still be some 10 ms late. | `OneWithNoTimeForAnotherRoundIsBarredByItsNextLookup` |
| 97006476 (`long`): an address out of reach | [A startup forwarder gave it to a relay](bugs/startup-forwarders-ways.md). | `ADetourToAHostThatOnlyItsHeartbeatsHaveNamedUsesNoLocalAddress` |
| 97005653 (`race`): a TCP refusal | [A flood had taken a host's places](bugs/last-chances-at-the-gate.md), and a failure forbade a deferral. | `FloodOfSmallHosts.ThatIsOverRefusesNobodyAfterAFailure` |
| 97021091 (`mixed`): a wrong UDP reset | A client with no marks sent one packet to a cut-off site, where its tuple's last flow had stayed. The checks give that no name if the new flow is under a second old. | `AUdpFlowWithNoMarksInheritsNoStay` |

These were traced later, and are all open.

| Seed | Cause | Script |
|---|---|---|
| 6000583 (`overlap`, a build from just after 9b435b4): a wrong UDP reset | A steady flow with no marks began at a cut-off site. Two of its packets went to the majority, where it opened. Back at the first site, its pause of 300 ms passed for jitter, and its stay ran out. [A cure was taken back](sent-away.md). | `AUdpFlowThatOpensInAShortAbsenceFromACutOffSiteGoesOn` |
| 56000230 (`cut`, 295848c): a TCP reset, 59 ms late | In the split the router moved the client to its site's other forwarder, and back. Each forwarder counts a stay for itself. | `AClientThatChangesForwarderInASplitIsResetInTime` |
| 56000544 (`cut`, 295848c): a UDP reset, 35 ms late | The same, with one move and a sparse client. The script's clients are steady. | The same |
| 56000265 and 56000690 (`cut`, f6a7d33): late answers | A lag kept a sparse flow's round undecided until an even split. A host beyond might have admitted it, so only a try near the end of its 2 s could draw an error, and none came then. | `ASparseUdpFlowThatALagHoldsUpUntilASplitIsAnsweredInTime` |
| 5000241 (`one-fault`, a build from before 9b435b4): an answer after 2,006 ms | A known issue: the first try died with a site, and the second met a lag. The checks miss its label, since they ask whether a try is lost when it is sent. This one was on its way when the site died. | `AUdpFlowWhoseFirstTryDiesWithASiteIsAnsweredInTime` |

The checks have no label for the others either, so a campaign reports such runs as unknown.

These are runs of commit ef945ac.

| Seed | Cause | Script |
|---|---|---|
| 8000469 (`overlap`): a wrong TCP reset | The client answered a probe at its host. [Fixed](sent-away.md). Seed 8000949 no longer breaks at that commit, and was not traced. | `Stay.AtALoweredSiteEndsWithAnyProbeThatIsNotAnswered` |
| 99007234 (`cut`): a late answer | Its IPv4 ids began 234 behind its tuple's last flow's, and passed for [late copies](bugs/late-copies.md). Fixed. | `ASparseFlowIsRefusedWhicheverIdsItDraws` |
| 99000355 (`cut`): a late answer | A sparse flow began 34 ms into an even split, too early to be sure that no host beyond had admitted it. None of its tries came near the end of its 2 s. | `ASparseUdpFlowThatALagHoldsUpUntilASplitIsAnsweredInTime` |
| 99002160 (`cut`): a UDP reset, 18 ms late | The router moved the client between its site's forwarders. | `AClientThatChangesForwarderInASplitIsResetInTime` |

These are runs of commit 44b07a5e. From seed 140000000, 23 of 4,000 broke a promise. All of those with a wrong answer, or with no label, are here.

| Seed | Cause | Script |
|---|---|---|
| 73000140 (`one-fault`): a TCP reset, 50 ms late | A quiet client with no marks read its server's FIN in a split. It might have acknowledged that elsewhere, so its stay began anew. | `AQuietTcpClientWithNoIdsWhoseServerSpeaksInASplitIsResetInTime` |
| 77000278 (`overlap`): three late answers | Sparse flows began as a split did, or in a stall just before. A repair that came just before their second tries would not have crossed the long links yet, so the third drew the error. | `AUdpFlowThatBeginsAsFarSitesSplitIsAnsweredInTime` |
| 140000180 and 140001008 (`long`): wrong UDP resets | The network took copies of a live flow's datagrams across a split, where they looked like a sparse client. | `AUdpFlowOutlivesCopiesOfItsOwnDatagramsAcrossASplit` |
| 140003346 (`long`): a wrong TCP reset | A client with no marks was served between two visits. The probe that it missed came too soon after a bare ACK to count. | `AClientThatVisitsACutOffSiteTwiceGoesOn` |
| 140002651 (`site-loss`): a UDP refusal in a calm | Two rounds tied beside a dark site. [Fixed](bugs/ties.md#far-sites-beside-a-dark-one). | `Ties.OfFarSitesBesideADarkOneRefuseNobody` |
| 140000357 (`one-fault`): a late TCP refusal | [Fixed](bugs/second-syn-in-a-lag.md). | `AFarClientsSecondSynIsRefusedInTimeInALag` |
| 140001363 (`cut`): a late UDP reset | The router moved the client between its site's forwarders. | `AClientThatChangesForwarderInASplitIsResetInTime` |
| 140003508 (`one-fault`): an answer after 2,004 ms | Its first try's round died with a site, and its second met a lag. | `AUdpFlowWhoseFirstTryDiesWithASiteIsAnsweredInTime` |

## A lowered route in a split

Seed 150005052 (`cut`, d1815ad) had a UDP flow refused after 2,560 ms. It began in an even split, on a tuple that a host beyond still held, and tried again after 0.59, 1.35, 1.83 and 2.54 s.
Its site's route had been lowered until 0.2 s before. The flow was IPv6, so nothing showed that it had sent nothing elsewhere in its first pause, and its stay began anew with its second try.
The fourth then came 14 ms short of a newcomer's stay.

No cure was built: without that doubt, a client that the router had [sent away and served](sent-away.md) would be reset.
Script: `ASparseUdpFlowOnAHeldTupleIsAnsweredInTimeAfterItsSiteLoweredItsRoute`. Its IPv6 flows are late and its IPv4 flows are not, and none is if the route stays up. The checks have no label for it.

## A seed is no measure of a change

Of seeds 55000000 to 55000999, one missed a deadline under one fault at f6a7d33, and six at 295848c. They are other runs: faults and traffic draw on the same random numbers as the network,
so one datagram more changes them. Four of the five new ones were replayed at both commits, and none had the same fault. Larger samples, from seed 56000000, show no change:

| Runs that broke a promise | f6a7d33 | 295848c |
|---|--:|--:|
| 1,500 of `one-fault` | 44 | 41 |
| 1,000 of `cut` | 18 | 21 |
