# Young clients

| Old test | New test | Why it is as strict |
|---|---|---|
| `YoungClientsTest.AHandoverLeavesNoWindowShut` | `ARestartLeavesNoWindowShut` | The assertion and its time are the same. The successor no longer gets an archive, so the test now covers a crash too. |
| `SoIsOneThatHasTimedManyRoundTrips` moved the hold's number, for the scan to find | It counts an acknowledgement, as delivery does | There is no scan. The ten rounds and the assertion are the same. `YoungMoves.*` covers the counting through a real gate. |
| `AServerThatHasSentOnlyItsSynAckIsNotAskedForItsWindow` played the SYN-ACK after the handshake | The fixture plays it before | That is the real order. The assertions are the same. |
