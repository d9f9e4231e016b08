# An agent with a large table could not restart in time

Found by a model-labelled tester. A restarted agent sent no heartbeat until it had indexed every record, at 0.4 to 0.5 s a million. From two million holds on, ended UDP flows included, its host was declared dead and all its players were reset.

The agent now indexes 65,536 records at a time, and beats in between. Until all are in it hears only its monitors, since a tuple that it does not find may yet be held. Other packets are dropped, as while it was away, and its admin port waits.
The index is sized from the first step, which spares most of the time.

The kernel's list of UDP flows was also filled from the table's first records, and so with ended flows. It now gets those that were in use last.

The cost: packets wait for the index, so a very large table still adds to a restart's delay: `KnownIssueLargeRestart`. A handover has no such wait. Tests: `LargeRestartTest`.
