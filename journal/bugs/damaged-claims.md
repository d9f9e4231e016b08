# A damaged claims.json lost or changed claims in silence

The tester of stored state left this as a lead. A changed digit gave a claim another port or owner, and a changed host id or a missing file lost them all, with no word in the log.

**Fix.** The file has a checksum, and a copy in `claims.spare.json`. An agent that cannot use the first reads the second, and warns. If both fail, it logs an error that the servers must claim again. Their named ports stay this host's in etcd, and its leased ports rest.

**Cost.** A second write for each change, which is not synced. Older files have no checksum, and load as before.

Test: `test_a_damaged_book_loses_and_changes_no_claim`.
