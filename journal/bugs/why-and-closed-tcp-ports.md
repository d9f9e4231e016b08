# `why` blamed closed ports wrongly for TCP

**Found by** two testers. It reported a crash for connections that a firewall had rejected for 100 ms, and knew nothing of players whom a crashed server refused.

**Cause.** Any ICMP error of the host was noted as an ending, and a RST only for an open connection.

**Fix.** For TCP, `closed_port` is noted when a RST or an ICMP error answers a SYN, and at no other time. A UDP player does get the error, so it is noted still, and the
explanation now names the firewall too.

**Test.** `AClosedPortIsBlamedForARefusedSynAndNotForAConnectionThatGoesOn`.
