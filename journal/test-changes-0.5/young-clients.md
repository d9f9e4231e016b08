# Young clients

| Old test | New test | Why it is as strict |
|---|---|---|
| `YoungClientsTest.AHandoverLeavesNoWindowShut` | `ARestartLeavesNoWindowShut` | The assertion and its time are the same. The successor no longer gets an archive, so the test now covers a crash too. |
| `SoIsOneThatHasTimedManyRoundTrips` moved the hold's number, for the scan to find | It counts an acknowledgement, as delivery does | There is no scan. The ten rounds and the assertion are the same. `YoungMoves.*` covers the counting through a real gate. |
| `AServerThatHasSentOnlyItsSynAckIsNotAskedForItsWindow` played the SYN-ACK after the handshake | The fixture plays it before | That is the real order. The assertions are the same. |

## The host's table

| Old | New | Why it is as strict |
|---|---|---|
| `LentHoldsTest` loaded a table of 16 slots | It uses the product's own first table, of 32,768 | Each old test lends one hold, and keeps its assertions. New tests fill the table. |
| The mutant `05-no-linger` | It also lets the sweep visit each hold every second | The sweep's rest must be shorter than the linger, or the mutant would not compile. The planted bug is the same. |
