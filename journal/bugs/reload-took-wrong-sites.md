# A reload confirmed a list of sites with which the node could not start

**Found by** a tester of the operator's tools, who sorted the other sites' names. The forwarder reloaded, and could not start after its next crash.

**Cause.** A reload compared only the node's own site. A start compares the whole list, until the fabric's sites have first changed.

**Fix.** A reload follows the same rule.

**Test.** `test_a_reload_takes_no_list_of_sites_that_a_start_would_refuse`.
