# A restore with a raised revision lost the first apply, block or map

**Found by** the tester of the operator's tools. No node noticed such a restore, and `etcd rebuild` refused to mend it. A key's rotation was lost in the same way.

**Cause.** Once etcd's history is compacted, a missing key counts as lost only if something shows that it was not rightly erased. The records of services, sites and maps, and the blocks, had no such trace. The fabric's own record was not compared at all.

**Fix.** Those records are never erased, so each is its own trace. A block's trace is the blocks' fence. The fabric's record is compared like any other key.

**Not tried.** `etcdutl` of etcd 3.5: Debian and conda-forge offered only 3.4. The tests raise the revision by writes, and then compact.

**Test.** `LostWriteTest.TheFirstApplyIsNoticed`, `TheFirstBlockIsNoticed`, `AChangeOfTheFabricsRecordIsNoticed` and `ABlockThatWasRemovedInACompactedPastIsNotMissed`.
