# A silent UDP client was never told of its host's end

**Found by** a tester of limits, with `reset_after_ms = 5000`: 57 to 79 of 10,000 clients of a lost site. The kernel tests had met it under stolen cores, and had their silent players send after a standstill.

**Cause.** The homes leave a client alone once a case has briefed them, and a case lasts 3.5 s. One that began in the grace, or whose forwarder kept stalling, ran out before it could send its error. Separately, a host that cannot answer its players asked a forwarder to tell each of them once, and a forwarder drops such a request if it has waited.

**Fix.** With a grace, a case's time begins when it briefs the homes. A briefed case that has lost time to a pause begins again, with fresh answers. The host repeats its request ever more seldom, for as long as it has no way to that client. The tests' excuse is gone.

**Cost.** A few more requests for each silent client of such a host.

**Test.** `Grace.AUdpClientThatSendsOnceInItIsToldInTime` and `StalledResets.*`.
