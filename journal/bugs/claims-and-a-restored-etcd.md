# A restarted agent gave up its claims on the word of a restored etcd

The tester of the operator's tools found it. etcd had been restored, and the nodes had marked it so. An agent restarted, and its confirmed claim was no longer live. A second match then got its players.

**Cause.** The check of stored claims did not ask whether etcd had its history, as claims and releases do.

**Fix.** It asks, and takes such an etcd for one that is away. That costs one more key in the read.

**Test.** `test_an_etcd_that_has_lost_its_history_ends_no_claim`.
