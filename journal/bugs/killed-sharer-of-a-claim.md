# A killed container kept its successor's claim alive

The tester of clients found it. A container that shared a claim was killed and replaced. Long after, the replacement's release got 200, but the claim stood, and the next match under that owner's name got the old players.

**Cause.** A process in a container counted as running for ever, since any sharer's renewals kept the whole claim.

**Fix.** Each process has its own term. When one leaves, by a release or by its end, those in containers whose terms have run out leave too. A release that ends no claim answers `"claimed":true`.
After a lapse, a container that was none of the claim's processes is another server, also under the same owner.

**Cost.** The terms are not stored. After a restart each begins again, with the claim's `ttl_s`, or 30 s if that is 0.

**Tests.** `tests/control/test_claim_sharers.py`.
