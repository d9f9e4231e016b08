# The benchmark counted echoes as changed packets

**Found by** the tester of the wire.

**How it showed.** `bench/run wire` stopped on packets "changed, or at the wrong host", and once got more than it had sent.

**Cause.** A monitor's question for a stalled host's kernel is no sealed datagram. And a TCP packet that a lookup sent twice counted twice, which hid losses. No packet was wrong.

**Fix.** The sinks skip those questions, and count each packet's serial number once.

**Cost.** A bit for each packet of a trial. Published rates were measured with the old count, which copies could raise.

**Tests.** `Tally.*`.
