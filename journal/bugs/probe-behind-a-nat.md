# A NAT dropped the probes of a lost site's youngest clients

**Found by** the tester of the core.

**How it showed.** A site was cut off and then died. 10 to 14 of 300 silent clients behind Linux's NAT stayed open.

**Cause.** conntrack drops an ACK whose number is beyond the window, or that acknowledges what was never sent. The probe had number 0, and a lookup's probe also had the ack 0.

**Fix.** The [three numbers](probe-at-zero.md), and two opposite acks if the client's ISN is unknown too. A RST now ends the probes only if it answers a SYN-ACK, since a NAT with no firewall answers the ACKs that it drops. No client stayed open in three runs.

**Failed attempts.** The three numbers alone left 4 to 6 clients; a capture in the NAT showed the ack of 0. Having the homes tell a lookup the client's ISN left as many, most likely because the lookup had asked before the host was doubted. A SYN-ACK would pass any NAT, but can end a live connection on FreeBSD 9 if the verdict is wrong.

**Cost.** Up to six packets a probe. A closed client whose server's ISN is unknown is probed for the whole minute. A NAT that also drops old segments still hides its client.

**Tests.** `Windows/ProbesWithNoIsn.*`, `ProbesTest.ALookupThatKnowsNeitherIsn*` and `ProbesTest.ANatsOwnResets*`.
