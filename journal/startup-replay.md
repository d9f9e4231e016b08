# One replayed datagram stopped a starting forwarder

Found by a model-labelled review of 0.3.0. A forwarder that waits for etcd learns its id from the datagrams that it gets, and took the highest for good. A recorded datagram of another node gave it that node's.

An id now counts only while new datagrams keep naming it, and never against what etcd has for the address. Preferring etcd's word alone was not enough, since there may be none.

With no word from etcd, a recorded *stream* still misled it while it was played. So the header now has a digest of the address that the datagram was sent to, and only those with its own name an id.
The digest took 16 of the counter's bits, and a sender draws a new salt when the other 48 run out. One other node in 65,535 has the same digest, and the earlier rules remain for that. A new id takes two datagrams.

Tests: `StartupForwarderTest.ADatagramThatIsReplayed...`, `ARecordingOf...`, `IgnoresARecording...` and `EtcdsWordOverrulesARecording`.

**Cost.** The wire's header changed, and a starting forwarder needs two datagrams to learn its id.
