# An ICMP error that nobody asked for ended a flow that was being served

Found by a model-labelled review of 0.3.0.

**Cause.** A new UDP flow that tries once a second got its error between two tries, since the third would be late. By then it could have opened through
another site, or have reached the host that had admitted it unheard. The far gate dropped lone packets to cover that, which did not cover a second packet.

**Fix.** Across a cut an error only ever answers a packet. An isolated site answers the last try before the deadline.

**Cost.** A flow whose first try comes within about 300 ms of an even split's start is often answered at its third, mostly 5 to 80 ms after the 2 s.
Of 2,000 simulated `one-fault` runs, those with a late answer went from 7 to 42. A client that gives up after its second try gets no answer. Both are known issues.

**Not kept.** Deleting the gate's rule for lone packets: it still shields a next flow from an error that is on its way. And leaving the unasked error to even splits: `Stays.NoErrorFollowsASecondTryUnasked` resets live flows there too.

**Tests.** That one, `ShortVisits.NoErrorLeavesUnaskedForAFlowThatOpensElsewhere`, and the model's `UNASKED`. Two scripts of `Attempts` demanded the unasked error.
They now demand an answer to the next try, and `KnownIssueDeadlines` keeps both old demands.
Neither has a twin, so these two late answers are the rule's price, and are not shown to be forced. In `Stays.NoErrorFollowsASecondTryUnasked` the flows begin before the split.
A twin tried for the second, with flows that were open and are followed on their tuples beyond the split, did not look the same to the ingress.
