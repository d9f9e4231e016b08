# A host never got back the ports of lapsed claims

A tester of the landed fixes found it, and 0.5.0 has it too. Twenty matches on twenty ports ended with no release. Long after, `any` got 503, though `claim list` was empty.

**Cause.** A lapsed claim stays in the book for its players' sake, and the host leased no port that the book had.

**Fix.** When no other port is free, the oldest lapsed claims that have left etcd end, one for each server that waits.

**Cost.** Their UDP flows end, as when another server names the port. Such a request takes about a second longer.

**Test.** `test_the_oldest_lapsed_claim_makes_way_when_no_port_is_free`.
