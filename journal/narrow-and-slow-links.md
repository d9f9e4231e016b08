# Links that are narrow or slow

Both were **found by** a model-labelled tester, with Linux sockets.

## A link that loses only large datagrams

Players who wrote full segments across it hung for good, under a healthy status.

**Cause.** Heartbeats and repeated pings are small, so nothing ever tested the size.

**Fix.** With each report, a monitor sends one monitor of every other site an empty datagram of `max_datagram` bytes. A site that gets the reports and none of those says so, and the link is gone round like a cut one.
If no way carries every size, the usual ways are kept, so a fabric whose whole network is narrow works as before.

**Cost.** 29 kB a second from each monitor to each other site.

**Not chosen.** To pad the reports themselves: a network that is narrow everywhere would have lost every site.

**Left.** One path between two nodes that is narrow while their sites' link is not, or a narrow link within a site: `KnownIssueWays.NobodyHangsOnOneNarrowPath`.

**Tests.** `OneWay.ALinkThatLosesOnlyLargeDatagramsIsGoneRoundUntilItIsRepaired`, and `ACutLinkIsGoneRoundThoughEveryLinkLosesLargeDatagrams` for the other half.

## A site whose links add 500 ms

It kept its route, refused every new TCP player, and answered no new UDP flow for as long as that lasted.

**Cause.** Lateness was measured beyond the usual round trip, which followed the fault. And a UDP refusal needs answers that come while its bar stands, which was a second at most.

**Fix.** A forwarder is a last resort while every other site's round trip is 600 ms or more, if those are a quorum. A bar lasts at least as long as its answers take.

**Cost.** A site that is always that far from all others gets no players while they run. Those who are left at such a site are answered, but late.

**Tests.** `SlowLinks.*`.
