# The guard against SYN cookies kept a RST from an echo's client

A tester of the fixes found this, in a change that had not been released. A server that had sent as much as its client aborted during its agent's restart, and its RST was lost. Each of the client's resends then drew a RST with a stale number, for good.

**Cause.** The gate asks a closed server a question in place of a segment that could answer its SYN cookie. The question had the hold's ack, which the restart had left behind, and a RST takes its number from that.

**Fix.** The question has the segment's own ack.

**Test.** `UnseenPackets.AClosedServerIsAskedWithItsClientsOwnAck`.
