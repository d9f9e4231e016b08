# A dead host's UDP client was counted twice

Found by a model-labelled tester. The client's ingress and a home each sent it an error, and each counted that, so the sum of `reset_connections` was up to a quarter high.

Both still send it, since either may fail. Each now tells the tuple's first live home, which counts once and notes that in the vote. `why` still reads the log of the node that sent the error.

**The cost.** One small message for each such client, beside its lookup's dozen. The count is at that home, and is low if the message is lost.

Tests: `Counters`.

## TCP clients, and handovers

Another model-labelled tester found the sum 24 to 33% high, and higher still after a handover, which also made `why` forget.

- Where sites are close, a TCP client answers several homes' probes before its RST comes, and each counted it. They now tell the counting home too, which costs one small message for each.
- A successor probes a dead host's clients anew, and its votes had lost their marks. Those are now handed over, and so are the logs, a forwarder's in slices.

A restart without a handover still loses both. Test: `Handover.ADeadHostsClientsAreCountedOnceAndRemembered`.
