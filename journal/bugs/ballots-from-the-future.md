# Deposits came back with ballots from the future

**Found by** the model-labelled tester of stored state. After an orderly restart of forwarders with 300,000 connections, 120 of 600 closed connections kept their
votes. When their clients connected again and a host died, 42 of its 183 clients got no reset.

**Cause.** A ballot is written as a step from the one before it in its page. The agent joined a deposit's pages and read them as one, so each page's ballots were
higher by the fabric's age. No floor releases such a vote, and it passes for later than its tuple's next connection, which so counted as closed.

**Fix.** The agent keeps the pages apart. No other reader joins what was written apart.

## Votes that are already stored

Ledgers and every catch-up would carry them into the next release, so the auditor mends them. It marks a live host's vote whose ballot is over 2 s ahead. If no
round or copy has touched the vote 5 s later, it sets the ballot to 3 s ago, and asks the host. The answer releases the vote, or gives the present connection's numbers.

**Not chosen:** to cap a ballot as it is merged. A new process may not have heard the fabric's clock yet, and a false ballot also hides the true ones of later rounds.
A cap below either would let a release free a vote whose round the host can still admit.

**Cost.** A stored vote stays wrong for 5 to 10 s after its forwarder's upgrade, or longer in a table of millions, and costs one question to its host.

**Tests.** `CarriedVotes.ByDepositsAndTheirKeepersHandover`, `AnOrderlyRestart.OfBusyForwardersLeavesVotesThatCanBeReleased` and `AVoteFromTheFuture`.
