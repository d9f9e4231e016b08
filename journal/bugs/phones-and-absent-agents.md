# A phone that moved while its agent restarted was told that its server was gone

**Found by** a model-labelled tester of clients. The agent was away for 2 s, and about half of 40 players who changed ports meanwhile got an error just as it returned.

**Cause.** The new tuple was a new flow, which must be opened or refused within 2 s. When its host came back, it had no time left for a round, and so was refused.

**Fix.** When the host or the quorum comes back, a flow whose datagrams name a live host begins anew, as one that has waited out a split did already. Its case remembers that host, since the datagrams may have expired by then.

That left 1 of 40, and many that send once a second: their host had come back during their round, so no case saw it return. So such a flow is not refused for want of time within 7 s of the start of its host's last absence.
Never to refuse it would leave it hanging at a host with a fault, which answers no round.

**Cost.** Such a flow is answered at its next datagram if the earlier ones are too old, which may be later than 2 s after its first. If a flow's only datagram has left with its round, the ingress cannot tell whether it had an id, so in a service with ids it waits for the next. A handover carries one more field for each case.

**Test.** `MovingPhones.GetNoErrorFromAHostOrSiteThatPauses`.
