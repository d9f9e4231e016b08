# New UDP flows hung with no majority, beside a site with no forwarder

**Found by** a model-labelled tester. One of four sites had lost its forwarder, and another lost power. About 12 of 300 UDP flows that began just then had neither an answer nor an error after 20 s.

**Cause.** Their rounds had chosen the dead site's host. With no majority, an error needs a second of silence from every host that could have the flow, and the live host of the site with no forwarder was never silent.
Its denial would have left it out, but nobody asked it, since the homes in sight had answered.

**Fix.** A lookup with no route and no majority asks the hosts as long as such a one has not denied the tuple.

**Cost.** A question to each live host for such a lookup, within the searches' usual allowance.

**Test.** `NoMajority.UdpFlowsThatBeginAsASiteDiesAreAnsweredBesideOneWithNoForwarder`. Without the fix some of its flows had no answer when the run ended. The tester's script now has 0 of 300.

**Left.** With no majority, a flow that tries once a second is refused [at its third try](../second-tries.md#what-no-fabric-can-answer-in-time): `KnownIssueNoMajority.AUdpFlowThatTriesOnceASecondIsRefusedInTime`. No cure was built.
One that tries twice a second, and begins as the site dies, can likewise wait for its fifth. The test above first demanded 2 s of those, and met one of 2,077 ms after other changes. Its limit was wrongly raised to 2.2 s, with no test of the old one.
That demand is back, for the same run, as `KnownIssueNoMajority.AUdpFlowThatTriesTwiceASecondAsASiteDiesIsAnsweredInTime`. The run was not traced.

A model-labelled tester saw steady flows wait up to 2.7 s when a third of five sites died, with and without this fix: `KnownIssueNoMajority.ASteadyUdpFlowIsRefusedInTimeAsTheMajorityIsLost`.
By reading, the sites that are left take themselves for isolated, and count no stay until the router has had 1.5 s to move their players. No cure was built, since a flow may open on the other side meanwhile.
