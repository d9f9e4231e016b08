# A UDP flow that was given to a dead host was forgotten

Found by a model-labelled review of 0.3.0, which traced a chance failure of the drill `rebuild-from-deposits`.

**Cause.** The flow's ingress died before it had answered. The home that took over found a vote with no route, and concluded that there was no flow to end.

**Fix.** A dead host's vote always leads to a barred lookup, and so to an error unless a live host has the tuple. The first cure still forgot the vote once a
quorum had answered, but a round can have won with only one home of that quorum.

**Cost.** A stale vote for a dead host draws an ICMP error to a port that has no flow, and counts as a reset.

**Tests.** `IngressAnswers.TheLastHomeRefusesUdpFlowsThatWereGivenToADeadHost`, and a row of `Decision.GoneForUdp`.
