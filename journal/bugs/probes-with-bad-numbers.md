# A Fast Open client took a probe for its SYN-ACK

Found by a model-labelled tester of real sockets. The SYN-ACK was lost with its exit, and 7 to 11 of 40 clients then had a window of 64 bytes for good.

**Cause.** The hold's number for the client includes the SYN's data, so the agent's probe had an acceptable ack, and no options. The homes' probes have the SYN's own number.

**Fix.** The hold has no room for that number, so such a client is probed with a bare ACK. One that is connecting ignores it, and an open one answers.

Reading the other segments for the same kind of fault gave two more:

- A NAT that answers a probe with a RST gives it the client's ISN, which is exact when an upload stands at 4 GiB. The gate now drops a RST with that number. A client that really aborts just there is found by the keepalives.
- A keepalive had the exact ack, and after a restart its number could be megabytes behind. An older Linux NAT would answer with an exact RST. Its ack is now old, and its number the server's own.

**Tests.** `FarEnds.BearProbesInPlaceOfALostSynAck`, `FarEnds.BearTheProbesOfADoubtedHost` and `PlayersTest.AKeepaliveIsTheServersOwnAckOneByteBack`.
