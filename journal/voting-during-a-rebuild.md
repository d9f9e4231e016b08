# Voting before the hosts' lists are in

**Found by** the model-labelled review of known bugs. After every forwarder has restarted, new connections are refused until the tables are back.

**Attempt.** A home in a rebuild voted as soon as the other seats had adopted its epoch, first on TCP alone and then on UDP too. Nearly every SYN is of a new tuple, so that looked harmless.

**Failed.** Both forms gave a SYN to a second server, in 1 of the first 30 runs of `simulate --kind race` (seed 18), which holds without the change. Nor did the expected failure pass. The attempt was taken out.
A home cannot know that a tuple is new before it has read the records, so what is left is to read them faster.

**Test.** `KnownIssueLostHomes.SlowListsTurnNobodyAwayThoughNoForwarderHasALedger` stays.
