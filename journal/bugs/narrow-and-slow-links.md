# Links that are narrow or slow

Both were **found by** a model-labelled tester, with Linux sockets.

## A link that loses only large datagrams

Players who wrote full segments across it hung for good, under a healthy status.

**Cause.** Heartbeats and repeated pings are small, so nothing ever tested the size.

**Fix.** With each report, a monitor sends one monitor of every other site an empty datagram of `max_datagram` bytes. A site that gets the reports and none of those says so, and the link is gone round like a cut one.
If no way carries every size, the usual ways are kept, so a fabric whose whole network is narrow works as before.

**Cost.** 29 kB a second from each monitor to each other site.

**Not chosen.** To pad the reports themselves: a network that is narrow everywhere would have lost every site.

**Tests.** `OneWay.ALinkThatLosesOnlyLargeDatagramsIsGoneRoundUntilItIsRepaired`, and `ACutLinkIsGoneRoundThoughEveryLinkLosesLargeDatagrams` for the other half.

## One path that does

The same hang, where the fault is between two nodes only. Found by reading the fix above.

**Cause.** A large datagram's ping was lost, but the next small one's pong excused it.

**Fix.** Each path in use is [sounded](../../docs/internals/transport.md#broken-paths) at the size that it is asked to carry. If only short questions are answered, it is gone round by a relay that has passed on a question of the full size.

**Cost.** Up to 100 padded datagrams a second from a node, and more beside a narrow path, with as many short answers.

**Failed.** To take any relay. A model-labelled tester gave a host a narrow link of its own, where small packets had done well. They left the kernel, went round in circles, and were lost in the relays' bundles.
Test: `NarrowPath.IsKeptIfNoWayIsWider`.

**Left, by reading.** The kernel's tunnels have source ports of their own, so one narrow member of an ECMP group may carry them and no sounding.

**Test.** `OneWay.NobodyHangsOnOneNarrowPath`, which was an expected failure.

## A handover or a relay's restart forgot it

**Found by** a model-labelled tester: beside a path that had long been gone round, the sender's handover lost 1.3 to 2.4 s of datagrams, and its relay's orderly restart 1.9 s.

**Cause.** The soundings' state was not handed over, and it ended when the peer was suspected. Only one relay was known, and no other was tried until its answer had lapsed.

**Fix.** The state is handed over, and outlasts a few seconds of its peer's silence. A second relay is sounded too. It is used once the first drains or is missed.

**Cost.** Four more padded datagrams a second for each narrow path, and a longer handover.

**Tests.** `NarrowPath.IsStillGoneRoundAfterAHandover` and the one after it.

## What `status` said of the way round

It said that any site could be lost, though one was the only way round a narrow link. A model-labelled tester found that.
The view listed every link that carried reports. It now leaves out those that their sender goes round, at no cost. Test: `VerdictsTest.TheViewLeavesOutANarrowLinkThatIsGoneRound`.

## A site whose links add 500 ms

It kept its route, refused every new TCP player, and answered no new UDP flow for as long as that lasted.

**Cause.** Lateness was measured beyond the usual round trip, which followed the fault. And a UDP refusal needs answers that come while its bar stands, which was a second at most.

**Fix.** A forwarder is a last resort while every other site's round trip is 600 ms or more, if those are a quorum. A bar lasts at least as long as its answers take.

**Cost.** A site that is always that far from all others gets no players while they run. Those who are left at such a site are answered, but late.

**Tests.** `SlowLinks.*`.
