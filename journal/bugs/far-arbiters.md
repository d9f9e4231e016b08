# Far sites, or one lost notice, gave an address two hosts

**Found by** the model-labelled review of known bugs, and left open by [the arbiter's entry](first-choices.md).

**Cause.** A home passed over any other home beyond a round trip of 175 ms, for fear that the wait would refuse a UDP flow. That put a wrong answer before a refusal, and the fear had not been measured.
And a gate repeated a lost notice only after up to 32 s, while the first choice lasts 5 s.

**Fix.** The bound is gone, for arbiters and for the older home that is asked after a move of seats. With round trips of 200 to 340 ms between all sites, none of 120 first flows is refused, and no address is split.
A live arbiter that does not answer now costs the client another try. A gate repeats each new hold's notice in its next lap.

**Cost.** With nearest placement and affinity, a first connection waits a whole round trip to its arbiter. Each flow of a service with affinity has one more notice.
An arbiter that has never answered is still passed over, since 0.5.0 skips the question, and an upgrade would otherwise refuse its addresses.

**What is left.** The arbiter is one node, and may die between two flows, before the host's notice has come. Only a quorum's vote on each address would cover that.

**A failed attempt at the refusals beside a far arbiter.** With the bound of 175 ms restored, addresses had two hosts at all four distances of `FarSitesWithAffinity`, which is the worse harm. A test at 280 ms, with 40 UDP flows opened as a site dies, showed no refusal.

**Tests.** `FarSitesWithAffinity.*`, of which the first was an expected failure, `LostNotices.*`, and `KnownIssueAffinity.*` for what is left.
