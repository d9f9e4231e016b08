# After a handover with no watermark, every older ledger looked newer

A tester of the core's records found this. `/dev/shm` was cleared, each forwarder handed over, and backups were later copied over the ledgers. Every flow of a silent host then reached a second server.

**Cause.** A ledger's time is a count that goes on from its watermark's. A successor that found no watermark made one at zero, and so set the ledger's time back.

**Fix.** The count goes on from the later of the two. The new watermark stays at zero until the successor's first write.
Setting it at the start would have been wrong: if that handover failed, the predecessor would write on beside a watermark that it cannot see, and later backups would pass.

**Cost.** None.

**Test.** `LedgerFileTest.IsBlankIfAnOlderCopyWasWrittenIntoItThoughAHandoverFoundNoWatermark`.
