# A flood filled the smallest site

**Found by** the tester of the core. With 4, 4 and 1 forwarders, 10,000 forged SYNs a second filled the small site. After a large one was lost, 469 of 469 new players were refused. Release 0.5.0 refused none.

**Cause.** To keep one small site from closing the others, the room for unconfirmed flows had been sized by the best majority. But every site gets every vote.

**Fix.** The smallest site's free room counts again, but as no less than half of its capacity. A plain flood then takes about a fifth of a nearly full site, and real handshakes go on beside a full one.

**Set aside.** Sizing by the quorum that is left after any one loss means the smallest site when there are three, which was the first bug.

**Cost.** A flood can still fill a small site that real players have filled to four fifths.

**Test.** `test_a_flood_does_not_fill_a_small_site`.
