# A damaged ledger read as whole

**Found by** the model-labelled tester of stored state. The forwarders crashed beside a paused host, and their ledgers were cut to 256 KiB. Of that host's 4,012 UDP
flows, 3,976 reached a second server, and nothing was logged.

**Cause.** Reading grew the file again with zeros, and zeros were a valid end of a chain with no votes. Any hole did the same. Zeros in a shard's entry also said
that the ledger had never voted there, which lets an older ledger speak in its place.

**Fix.** Each chain has a checksum, which is stored in one word with its newest link, so a crash between any two stores still leaves it whole. A chain that does not
match is lost, with a warning. A file that is shorter than its head says is begun anew. Once a ledger has voted, no shard's entry is zero, so one that is counts as
having voted.

**Not chosen.** To refuse only a seal with no first record would have kept the format. It misses a hole that begins inside a chain's last record, and every changed
byte. That is all that can be done for a ledger of 0.5.0, so its conversion gives up the whole file if any chain shows zeros.

**Cost.** The ledger's format is 5, and the first start converts format 4. 0.5.0 empties a ledger of format 5. Each change is hashed once more, and so is each copy.

**Tests.** `Ledger.ThatIsCutAnywhereIsEqualOrLost` and the two after it, `LedgerFileTest.IsBlankIfItWasCutAtAStepOfItsGrowth`, and `FifthReleasedFiles`, whose
ledger the real 0.5.0 wrote.

## The ring could grow without need

The same tester suspected this. Each copy of a shard earned credit, even one that was only made to clear out closed connections. Later changes then made no copies
until that credit was used up, and the ring grew. A copy that is not owed now earns nothing beyond the next one. Test: `Ledger.DoesNotGrowAfterManyCopiesThatWereNotOwed`.
