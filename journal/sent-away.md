# A site that has sent its clients away knows that they may have left

Found by the simulator: 13 of 1,200 `overlap` runs reset a live connection. They had been put down to several short cuts.

**Cause.** In the traces the fabric's own routes made the two visits. A site lowered its route, and the router took a client to its host. Then the site raised its route again, or the others lowered theirs, and the client was back in under a second. The site took that for one stay.

**Fix.** A pause of 250 ms that begins within 1.1 s of the lowering begins the stay anew, unless the IPv4 ids run on. A TCP client must have had something to send in it: it has read more, or has bytes out and is not still resending the first.
A steady TCP client that reads on through a long pause also begins anew, whatever the route. Of the first runs one is left, a UDP client that was moved for single packets.

**Cost.** A sparse client with no such ids, which the router leaves at a cut-off site, is reset about a second late: `KnownIssueDeadlines.ASparseClientThatIsLeftAtAnIsolatedSiteIsResetInTime`.
That was the demand of `CutOffFlows.ASparseOneIsAnswered...`, which keeps it for a client with ids. Of 1,000 `cut` runs 17 have a late reset, where 14 had, with other changes in between. Of 1,000 `one-fault` runs it is 6, as before.

**Failed.** Taking a pause of twice the usual gap for an absence spared a UDP client that was away for 300 ms (`overlap` seed 6000583), but made resets late in `udp-without-marks`. Doubting every TCP pause made silent clients late when a site died beside another fault. Doubting pauses after a route is raised made one late in a split after a lag, and doubting a new UDP flow's made its answer late.

**A probe makes a client send too.** In `overlap` seeds 8000189 and 8000469 a TCP client with nothing new to send answered the site's probe at its host. The site had not counted that probe, since a client may ignore one that closely follows its last packet.
In that 1.1 s a pause now ends the stay if it has any probe that no timely bare ACK answers. Of 1,000 `cut` runs the same 18 have a late reset as before. Doing so with no pause, or for earlier probes too, made other resets late.

In seed 8002438 a client was served between two packets with bytes, and at no lowered site. A probe went uncounted for 500 ms after any packet, but only a bare ACK can have been the answer to another probe. Now only that spares it (`Stay.EndsWithAnUnansweredProbeThatCloselyFollowsBytes`).

**A skipped id.** A script for another seed showed live TCP clients reset in one even split. They had been served in a pause of 400 ms, which was under four of their usual gaps.
A pause of 250 ms now ends the stay if the client has read more and its IPv4 id has skipped a few (`Stays.APauseThatSkipsAnId...`). Of 1,000 `cut` runs the same number, 11, have a late reset.
The cost: a lost ACK in such a pause, or ids that are shared with other sockets, make the reset late. With no ids the bug is left: `KnownIssueResets.ATcpClientWithNoIdsThatIsServedInAShortPauseGoesOn`.

**The checker** had one false finding, in `cut` seed 5000459. A packet that was still on its way to the client's last site counted as a return there. Arrivals now keep the order in which they were sent. The runs above were judged with that change only after the fix.

**Tests.** `Stays.APauseEndsOneWhileTheRouterFollowsALoweredRoute`, `Stay.AtALoweredSite...`, `Stay.OfASteadyTcpClient...`.
