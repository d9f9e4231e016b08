# A handshake that ended in an agent's restart was forgotten

**Found by** a tester of real sockets. Behind a firewall that drops probes, 8 of 8 idle connections were reset when they wrote, 150 s later. A client that aborted in the restart left its server open for good.

**Cause.** The old kernel programs had passed the last ACK. The next agent asked only the client, and let the hold lapse as half open.

**Fix.** It asks the server too. An ACK whose numbers have moved opens the hold at once. A half-open socket answers just as an unused one does, and a server with a SYN cookie answers with a RST. So those answers are kept from the client, and count only after 120 s, when neither can be left.

That left a third of the aborted clients' servers open: those of connections that had carried nothing. A closed client's answer to a probe is one short of an exact RST, so the gate now draws the exact one with an ACK.

Looking the socket up was suggested. A segment also reaches a container's, and needs no rights.

**Cost.** About 35 segments to the server for each handshake that was unfinished at a restart.

**Test.** `UnseenPackets.*`.
