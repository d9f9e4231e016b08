# A forwarder restarts beside a dark site

A model-labelled tester's drills found two runs with three sites that refused players in a calm. With one site dark, every round needs both other homes.

## A crash, 100 ms after the site's death

110 were refused, up to 2.5 s after the crash, and 374 resets took up to 3.5 s. The dead site had etcd's leader, so the new process registered only after the election.
Its rebuild then waited for the dead site's verdict, which needs that new monitor to listen for 1,150 ms.

The wait was needless for a home with a ledger, which [is witness enough](../ledger.md#a-sibling-has-the-seats). It now reads its own if another home is suspect, and votes about 750 ms sooner.
That costs a second copy, for the routes that it has missed. Test: `Ledgers.SpeakBeforeADarkSiteHasItsVerdict`.
In three drills each, 536 to 830 players were refused before, up to 103 of them in the calm; now 246 to 309, and none in the calm.

The election remains (`KnownIssueNoEtcd.NobodyIsRefusedInAnElectionBesideADarkSiteAndACrash`). So do the late resets, which do need the verdict (`KnownIssueDeadlines.ADeathThatASecondFaultHidesIsResetInTime`).

## An orderly restart, 3 s after it

6 UDP flows were refused. The forwarder's shards had no majority for 0.7 s: from its last deposits, after which it grants nothing, until the seats' next holder had caught up. A UDP flow is refused after 600 ms.

With one forwarder in the site no rule can help, since one home must not decide alone. With more, the forwarder could give its seats away before it stops. That was not built: it would shorten the gap to one catch-up, and a handover already has none.
Test: `KnownIssueBareMajority.AnOrderlyRestartBesideADarkSiteTurnsNobodyAway`.
