# A silent client with 0 in its window was never reset

**Found by** the tester of the core, and by `drill.replication-lag-then-loss` now and then.

**How it showed.** A site lagged and then died. 4 to 8 of 40,000 silent clients had no reset until they sent.

**Cause.** With the server's ISN unknown, every probe was a bare ACK with number 0. A client whose window held 0 took it for an old ACK, and said nothing.

**Fix.** Such a probe is three ACKs, a third of the number space apart, sent together. The same drill then left none of 43,420 clients hanging.

**Failed attempts.** None was built. Two numbers in alternate rounds would cost 510 ms, and of two opposite numbers a NAT may pass only the one in the window.

**Cost.** Three packets for one, only while the server's ISN is unknown.

**Tests.** `Windows/ProbesWithNoIsn.*`.
