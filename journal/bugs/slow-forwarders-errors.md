# A slow forwarder forgot to tell silent UDP clients

**Found by** the tester of the core.

**How it showed.** One forwarder was short of CPU for 3 s after a site's loss. Half of that site's listening UDP clients never got an error.

**Cause.** Their cases waited on the awake clock, which crawls, and lapsed on the real one. The homes had been briefed, and skipped those flows.

**Fix.** Such a case ages on the awake clock, for up to 30 s of real time. All 208 listeners were then told.

**Cost.** None in a calm. A forwarder that runs for less than about 2 s of its awake clock in 30 s can still lose the case.

**Tests.** `ASlowForwarder.StillTellsALostSitesSilentUdpClients`.
