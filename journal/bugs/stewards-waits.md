# Waits that began again with the forwarders

Found by a model-labelled tester. The waits before a host is retired and forgotten were timed in the stewards' memory. A rolling restart began them again, and a dead host's tuples stayed closed for minutes more.

A monitor that has just begun asks the other monitors how long they have waited. A silence must be unbroken, so it takes on another's wait only if its own had begun when it asked: the two then overlap, however late the answer is.
Only durations pass, and the answer's time on the way is lost, so no wait can end early. The cost is a question a second to each monitor for 14 s after a start, and only while some host is waited for.

What is left: when all forwarders restart within a few seconds, nobody has seen whether the host was heard meanwhile (`KnownIssueSteward`). A time in etcd would have to trust wall clocks, and a wait that ends early gives a second server.
A rebuild's own 180 s also begin again with its process.

Tests: `Steward.ADeadHostIsRetiredInTimeThoughEveryForwarderRestartsInTurn`, `AHostThatAnOperatorRetired*` and `ALateAnswerAddsNoEarlierSilenceToAHosts`.
