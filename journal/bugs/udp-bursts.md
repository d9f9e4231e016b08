# A burst of UDP flows that stopped all opening

**Found by** a model-labelled review of 0.3.0. After 110,000 new flows a second for 1.5 s, nothing opened for 1 to 3 s, TCP included. On slow nodes it was 16 s.

**Cause.** To refuse a UDP flow took two or more lookups in every site, which cost more than opening it. An ingress began 20,000 at once. Their answers came after their bars had lapsed, so they were asked again.
A long pass also began a refresh of every shard, and while it lasted each new flow was looked up everywhere.

**Fix.** Flows wait in a line to be refused. More are begun only while fewer than 64 of the earlier ones are overdue, and the forwarder is not behind. A home that is only refreshing lets a round begin.

A flow that got no turn will get no round, so its first lookup raises the bar, and is its only one. It may wait in the line until its refusal would be late, and 25,000 a second leave it.
Of the test's 200,000 flows in a second, 129,000 were answered before; the one lookup made that 166,000, the longer wait 196,000, and the pace all of them.

**Cost.** In a larger overload, a flow whose turn has not come in 1.2 to 1.75 s is dropped as `no_room`, and gets no answer to that try. So promise 4 is missed for it.

**Failed attempts.** Refusing nobody while behind was not enough: open connections still waited 800 ms in the test. Pacing alone made that 1,200 ms, since repeated lookups take the tunnels' channel, where a queue does not count as being behind.
With the pace all but lifted, lookups were repeated again, and only 168,000 were answered. So the limit has moved, but there is one.
Paces of 35,000, 50,000 and 80,000 a second, with lines to match, did not answer the larger burst either, nor did letting 2,000 be overdue. Each opened too few TCP connections, and from 50,000 on the smaller burst was no longer answered.

**Tests.** `OverloadTest.ABurstOfUdpFlowsDoesNotStopTcpFromOpening`, `EveryUdpFlowOfABurstIsOpenedOrRefused`, and `KnownIssueOverload.EveryUdpFlowOfALargerBurstIsOpenedOrRefused`.
