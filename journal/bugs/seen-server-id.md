# A drain does not keep out a stranger who has seen the server's id

The review of the known issues listed this. It is open.

**Cause.** A server's id travels in the clear, and the agent admits any flow that names its server, so that a player who moves during a drain keeps the session.

**The attempt.** `GateAdmission::choose_backend` refused a named flow once the host's service was closed. That kept the stranger out. It also refused every moved player, in `ServerIdsTest.EveryNewAddressReachesTheNamedServerThoughItDrains`, and the manual promises that they go on. It was dropped.

A stranger can send a copy of a player's own datagram, so the two differ in no byte that the fabric can read. Only the server has the session's secret.

Test: `KnownIssueServerIds.ADrainKeepsOutAStrangerWhoHasSeenTheId`.
