# One replayed datagram stopped a starting forwarder

Found by a model-labelled review of 0.3.0. A forwarder that waits for etcd learns its id from the datagrams that it gets, and took the highest for good. A recorded datagram of another node gave it that node's.

An id now counts only while new datagrams keep naming it, and never against what etcd has for the address. Preferring etcd's word alone was not enough, since there may be none.

With no word from etcd, a recorded *stream* still misleads it while it is played and for 200 ms more. Only the receiver's address under the tag would prevent that. The cost: a new id takes two datagrams.
Tests: `StartupForwarderTest.ADatagramThatIsReplayed...`, `ARecordingOf...` and `EtcdsWordOverrulesARecording`.
