# A stalled agent's players were reset with its site's forwarders

**Found by** a model-labelled review of 0.5.0. An agent paused for under 5 s, its site lost its only forwarder, and its players were reset after 1.15 s.

**Cause.** Other sites' monitors asked the kernels only of hosts that had sent them heartbeats. A stalled agent sends none, so it died with its site.

**Fix.** Those monitors already call a silent site's hosts with their views. Each call to a doubted host now has a question for its kernel, and a host that answers is watched as a stalled one. Its 5 s count from the first suspicion.

**The first version had a gap,** which a model-labelled tester found on real processes. If the forwarder returned during the stall, the verdict that the host had been due with its site raced the new monitor's first question, and won once in four.
A host whose kernel has answered in its present trouble is now left to that monitor. The test had tried only two times of return, and now tries 49.

**Cost.** For the second until a site's verdict, each monitor sends one more datagram of 20 bytes with each call. If all of a site's processes die and its machines live, its players are reset within 7 s, as for any stalled agent, and no longer within 2.

**Left.** A monitor calls 128 hosts of a site in each beat, so about 2,300 before the verdict. Monitors begin at different hosts, and one answer is enough.

**Tests.** `StalledAgents.HaveTheirFiveSecondsThoughTheirSiteLosesItsForwardersMeanwhile` and `AndThoughThoseForwardersComeBackFirst`.
`Answers.QuickResendsDoNotPutOffTheRefusalAtAVerdict` got its verdict by this bug, since it killed only the processes. It now cuts the site's power.
