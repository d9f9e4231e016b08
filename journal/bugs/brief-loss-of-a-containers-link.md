# A container's link that was down for under a second reset TCP

**Found by** a review, and traced with busy clients: 3 of 10 outages of 0.3 to 0.9 s reset the IPv4 client. Idle clients, and outages that keep the carrier, were never reset.

**Cause.** A container that loses its carrier forgets its neighbours. If it has something to resend, it asks for its gateway during the outage, and again only a second later. It answered the agent's ARP probes meanwhile, but could send no TCP, so its connections counted as unheard.

**Fix.** The agent asks at once when a link changes. A container that answers after missing a question gets one more, with the host's address as its sender, which ends both sides' search.

**Failed attempt.** To complete only the host's own entry still reset 1 of 10.

**Left.** TCP's own back-off: after 0.9 s a client waits 1.7 s, and repeated outages double that. A container whose gateway is not the host's address on that link is not helped.

**Test.** `test_a_link_that_is_briefly_down_resets_nobody`. Its IPv6 case passed before too.
