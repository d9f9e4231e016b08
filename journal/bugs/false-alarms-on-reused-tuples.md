# Two false alarms on reused 5-tuples

Found by a model-labelled review of 0.3.0, and [by the independent check](../independent-check-0.3.md#two-alarms-that-were-the-labs) before it.

**A RST at the wrong server.** A connecting client answers a segment of its tuple's last connection with a RST. The lab tagged that as the new connection's,
so it counted as misrouted at the old server, and as sound at the new one. It now has the tag of the segment that drew it. That is stricter too: at the new server it is misrouted.
A RST that answers one of the fabric's own probes is still the new connection's, unless it has exactly a session's number.

**A hung UDP flow.** Jitter put a client's port-unreachable for the last flow behind the next one's greeting, and the emulated server dropped the new session.
The error now names the flow that it answers, as a real one's quote does, and a server ignores another flow's. A client does not, since a connected socket cannot. The fabric's own errors end both.

**Not taken.** A server that ignores every error in a session's first half second would also hide a wrong one of the fabric's.

**Tests.** `ReusedTuple.*`.

**Cost.** None in the product: only the lab changed.
