# A handover lost address affinity

Found by a model-labelled review of 0.3.0. After the forwarders had handed over, 32 of 60 addresses reached another host, for good: the table of addresses was not carried,
and a successor kept the first host that it heard of. It now travels in slices, as the votes do.

We then went through both nodes' members.

| Now carried | Without it |
|---|---|
| An agent's deposits | A stopped home's votes were lost, and a rebuild could wait 280 s. |
| A former holder's votes, and which tenure followed which | A new home lost its sole witness. |
| The counts of UDP's and of inactive votes | For 2 s all counted against TCP's limit. |
| The steward's and the auditor's timers | A host's retirement, and the wait after it, began again. |
| Since when a backend drains or fails; the brake; withheld UDP flows | Their deadlines began again. |
| Second copies, and familiar networks | A slow handshake lost its help, and real clients their lead in a flood. |

Left out on purpose: the cache of routes, transfers under way, probes, and the gate's queues of releases and routes, which are all made again; rates and allowances;
and a flood's first tries (8 MiB), whose clients may need one more. Also left out is the check, 500 ms long, that refuses a resent SYN whose host has just fallen silent.

Tests: `Handover.AnAddressKeepsItsHost`, `AnAgentKeepsItsDeposits` and `UdpVotesStayOutOfTcpsShare`. The other rows have no test of their own.

## State that later fixes added

A model-labelled tester saw a handover refuse about ten connections while [TCP was open early](long-refusals.md). Every member that 0.4.0's later fixes had added was then checked.

| Now carried | Without it | Test |
|---|---|---|
| That a rebuilding home votes on TCP | It refused for up to a second. | `LostHomes.TcpStaysOpenThroughHandovers` |
| The monitor's and the agent's census of hosts | Until etcd next changed, a restarted agent got none, so a startup forwarder could not refuse UDP flows. | `NoEtcd.SoItIsAfterHandovers` |
| The SYNs that a host has not answered | Their refusal waited for a third SYN. | `Handover.ASynThatTheHostIgnoresTwiceIsStillRefusedInTime` |
| Young clients, and their guards | A window that the agent had shut stayed shut. | `YoungClientsTest.AHandoverLeavesNoWindowShut` |
| When a gate or an auditor last saw a quorum | A short split counted as long, and kept ended UDP flows for minutes more. | `LongSplits.AHandoverDoesNotMakeAShortOneCountAsLong`, for the gate |
| A deposit's heirs; that new homes are being told of addresses; how far the hosts have read in etcd; since when the seats should move | A deposit, an address's host or a doubt was lost, or a stand-in waited again. | None |

Left out: a tie's floors, for which the table's one floor stands in; a new host's enrolment, the checks of paths and the quiet flows that were put off, which begin again; and two marks that only choose a counter.

**Cost.** A handover carries more, above all an entry for each address with an affinity, and its format changed. The time that this adds was not measured.
