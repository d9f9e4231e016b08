# A verdict reset a TCP client on a packet of seconds ago

Found by a model-labelled review of 0.3.0, in simulated storms of cuts.

**Cause.** A client passed a site that had no quorum yet, and went back to its host's side. When that site gained a quorum and called the host dead, 2 to 3.8 s
later, it reset the client with the number that it had kept. The homes' notes did the same.

**Fix.** A packet that is older than the router needs to leave a site, 1,475 ms, shows nothing. The client is probed, and reset if its answer comes to this side.

**Cost.** A round trip to the client, when a verdict is that late. After one site's loss it is not.

**Tests.** `ShortVisits.AVerdictResetsNoClientThatPassedBySecondsAgo`, and two rows of `Decision.Dead`.
