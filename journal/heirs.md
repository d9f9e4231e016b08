# Crashes in quick succession lost a dead host's deposits

Found by a model-labelled review of 0.3.0. A deposit counted only for its seat's very next holder, since a later one could not know what the holders in between had granted.
A forwarder that was seated and crashed within a quarter of a second had not deposited again, so its successor waited for the dead host, and refused everybody.

The agent that keeps a deposit now asks each successor, as soon as that has registered, to withhold the same hosts. A process that has granted nothing agrees, without reading the votes.
The deposit then passes through its tenure. Once it has caught up, it renews or withdraws the deposit like one of its own.

The model has this as `HEIR=1`, and `MUTANT=HEIR_HAS_VOTED` shows why only a process that has not voted may agree. Its first run failed for a fault of the model, whose one deposit was made anew while an heir was still bound.

The cost is two messages for each shard at a restart, while some host is silent. A host that returns meanwhile gets that home's votes one local round trip after the catch-up.

What is left: a process that crashes before it can answer may still be seated, by its own request or a sibling's. And what a forwarder leaves as it stops in order has no heirs, since it names every host.
To close the first, every seating would have to wait for agents that may be dead. [The ledger](ledger.md) cures it, and `KnownIssueDeposits` shows it where there is none, with lives of 20 ms.

Tests: `Deposits.OutlastCrashesInQuickSuccession` and `AreWithdrawnByTheirHeirsWhenTheHostReturns`.

## Siblings that stop in turn

A model-labelled tester stopped all forwarders in order, 200 ms apart, while a host was dead, and 40% of new players were refused for minutes. Each was given the last one's seats as it exited, so no deposit counted.
[Lent ledgers](ledger.md#a-sibling-has-the-seats) cure that (`Ledgers.OutlastSiblingsThatStopInTurn`), but not if the machines reboot (`KnownIssueDeposits.OutlastSiblingsWithNoLedgerThatStopInTurn`).
The steward could hold the seats back while a sibling is stopping. That was not built: in a long rolling restart they would stay empty, and beside a dark site that refuses players too.
