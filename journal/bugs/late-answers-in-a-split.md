# A late answer is no sign of a recent absence

Found by CI: the drill `partition-after-lag` failed about two runs in three, with a TCP reset some 65 ms late.

The client had sent a message on its host's side just before the router called it back across the split. The answer took 300 ms, so it resent the message at the cut-off site twice.
When it resent its next message, 700 ms later, the ingress saw resends that had moved on, and began the stay anew. A trace of its packets showed that it had never left.

**Fix.** Linux numbers a TCP socket's IPv4 packets one by one. A sign of absence now counts from the last id that was skipped. The lab's TCP clients write such ids; they had written none. That changed the drill's workload: with `marks = false` it failed 3 runs of 3, by up to 580 ms.

**Left.** IPv6 has no such count, nor has a stack whose sockets share one. Its reset is still late by the time between the two messages. Dating the sign by the client's resend timer was not built: that timer can only be guessed.

**Tests.** `Stays.AnAnswerToBytesFromBeforeTheStayDoesNotEndIt`, `KnownIssueDeadlines.AnIpv6TcpClientWithALateAnswerInASplitIsResetInTime`, `KnownIssueDeadlines.AnIpv4TcpClientWithNoIdsAndALateAnswerInASplitIsResetInTime`.

**Cost.** A little more state for each client that stays in a split. It was not measured.
