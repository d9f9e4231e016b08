# An older table was trusted after 200 ms of silence

Known from reading the code, and shown by the model-labelled tester of wrong answers. A container's volume was rolled back while its site's only forwarder restarted. About 100 silent TCP clients were never reset.

**Cause.** Only the site's monitors knew of the later heartbeat. One that had restarted knew nothing, and one that was slow had its record replaced by the new agent's beats.

**Fix.**

- The agent repeats the table's own time to its site's monitors until one of them answers, however long that takes. The other sites get the true time after 200 ms, so the host stays alive.
- Each forwarder notes the last hold of each host whose route it has passed, and a restarted agent asks them all (`LastHold`). A number that the table never gave exposes it. The agent skips 65,536 numbers at its start, so its own new holds cannot be mistaken for those.

Repeating the time was the tester's suggestion, but alone it cannot help with a monitor that has restarted. We also thought of dating the forwarder's note in place of the skip. A forwarder that pauses between reading its clock and its socket would then have had a good table discarded.

**Cost.** One new kind of message, which 0.5.0 skips, and a lookup in a small hash table for each `Routed`.

**What is left.** If every forwarder has restarted too, nothing can expose the copy. It then [keeps its UDP votes](../restored-tables.md), and a TCP client that it lacks is reset at its next packet.
The ledgers' routes could expose it. But they do not say when a hold was made, and holds' numbers wrap round, so one very old connection could have a good table given up. That is the worse harm, and it was not built.

**Tests.** `AnOlderCopy.IsGivenUpThoughItsMonitorHasRestarted` and `AnOlderCopy.IsGivenUpHoweverLateItsMonitorAnswers`. `OlderTable.TheLatestIsKeptThoughItsHoldsNumbersWrapRound` guards the other side.
