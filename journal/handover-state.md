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
