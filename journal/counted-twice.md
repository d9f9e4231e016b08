# A dead host's UDP client was counted twice

Found by a model-labelled tester. The client's ingress and a home each sent it an error, and each counted that, so the sum of `reset_connections` was up to a quarter high.

Both still send it, since either may fail. Each now tells the tuple's first live home, which counts once and notes that in the vote. `why` still reads the log of the node that sent the error.

**The cost.** One small message for each such client, beside its lookup's dozen. The count is at that home, and is low if the message is lost.

Tests: `Counters`.
