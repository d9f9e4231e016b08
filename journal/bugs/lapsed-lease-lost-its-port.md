# A lapsed claim of `any` could not be renewed

A tester of claims and pods found this. A match missed its renewals and repeated its request. It got another port, or 503 in a drain, while its players went on at the old one.

**Cause.** The search for an owner's port found only live claims.

**Fix.** It also finds a lapsed one of the same server, while the host still holds its port. That needs no write to etcd.

**Cost.** None.

**Test.** `test_a_lapsed_claim_gets_its_own_port_back`.
