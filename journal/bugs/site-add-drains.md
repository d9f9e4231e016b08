# `site add` ended the operator's own drains

**Found by** the tester of the operator's tools. A drained forwarder and drained backends took players again when a removal was undone.

**Cause.** Both commands overwrote the site's whole record of drains.

**Fix.** A removal notes which drains were the operator's, and `site add` puts those back and says so.

Deriving the removal's drain from the site's standing would be simpler, but nodes of 0.5.0 would not drain then.

**Cost.** Two optional fields in the record.

**Test.** `test_undoing_a_removal_leaves_the_operators_own_drains`.

A later tester of those tools found that a removal that had finished still erased its hosts' drains and weights. It now leaves them: `test_a_finished_removal_is_undone_with_the_hosts_drains`.
