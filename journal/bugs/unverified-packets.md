# Packets that moved a gate's numbers

Both were found by a model-labelled review of 0.3.0.

## Blind segments

128 packets with only the 5-tuple ended a quiet connection, and 80 shut its client out. A segment with no ACK passed on its sequence number alone and set `client_next`. A RST with that number was then exact.

Such segments are dropped now, and only the number that the server has acknowledged ends a hold. A packet that merely lies in the windows is delivered, since it may be genuine and overtaken.
But it moves no number and sets no flag unless its seq or its ack is one that is in flight.

Tests: `OddPackets.ResetsWithNone*`, `OddPackets.SegmentsWithNone*`, `HoldTest.APacketWhoseNumbersAreOnlyNearMovesNone`.

This first left a common close to the keepalive, as a model-labelled tester found: a last message and a RST kept their hold for 142 s, not 21.
The server has not acknowledged the message, so the RST is not believed, and the server takes it in silence.
The gate now asks the server after every such RST, and a socket that has gone answers with its own. With real sockets it is 21 s again.
The cost is two packets for each such close. Test: `OddPackets.AResetAfterALastMessage*`.

## A window that stayed wide

An agent that crashes loses what its kernel knew, so its holds must take acks up to 16 MB ahead. They did so for good, believed those acks, and claimed any packet with one, whatever its seq.

Such an ack now moves nothing. The server's next bare ACK gives its true number and closes the window, and the sweep asks for one, 10,000 holds a second.
A connection that was still unused [must not be asked](quiet-clients.md#a-keepalive-wedged-a-deferred-accept), and its client's answer to a keepalive does the same.
Resent data would not do, since more may be in flight beyond it. One number stays in doubt, because that ACK may have been the server's own keepalive.

Tests: `HoldTest.BlindAcks*`, `HoldTest.AHoldLagsOnly*`, `OddPackets.AnAgentAsksTheServer*`.

A first version packed its new flags so that they shifted the stored table's older ones. No test noticed; `HoldFormat` now does.
