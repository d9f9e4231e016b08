# Two quiet clients that the gate lost

Both were found by a model-labelled tester, with Linux's sockets and no fault.

## Fragmented replies kept no flow

A spectator sent one datagram and got a stream of 3,000-byte ones. Its hold ended after 300 s, and its next datagram reached a second server.
A fragment has no tuple, so the gate passed it on unread. It now reads the ports in a datagram's first piece. Test: `PlayersTest.FragmentedRepliesKeepAUdpFlow`.

Fragments of a TCP segment are still not followed: the first does not tell the segment's length, and servers do not send them.

## A keepalive wedged a deferred accept

With `TCP_DEFER_ACCEPT`, a client's first byte was never taken if it came after 120 s. The gate's keepalive had drawn an ACK with a new timestamp from the request socket,
and the server turned down every segment that echoed it.

While neither end has got past the handshake, the first three keepalives are now the SYN-ACK probe, which the server does not see. A client that ignores those gets the usual ones.
Test: `PlayersTest.AServerThatHasOnlyAnsweredTheSyn*`.

**Cost.** The gate reads the first piece of each fragmented reply. A vanished client that never got past its handshake ignores three probes before it gets the usual keepalives. Neither was measured.
