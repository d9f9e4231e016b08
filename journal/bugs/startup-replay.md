# One replayed datagram stopped a starting forwarder

Found by a model-labelled review of 0.3.0. A forwarder that waits for etcd learns its id from the datagrams that it gets, and took the highest for good. A recorded datagram of another node gave it that node's.

An id now counts only while new datagrams keep naming it, and never against what etcd has for the address. Preferring etcd's word alone was not enough, since there may be none.

With no word from etcd, a recorded *stream* still misled it while it was played. So the header now has a digest of the address that the datagram was sent to, and only those with its own name an id.
The digest took 16 of the counter's bits, and a sender draws a new salt when the other 48 run out. One other node in 65,535 has the same digest, and the earlier rules remain for that. A new id takes two datagrams.

Tests: `StartupForwarderTest.ADatagramThatIsReplayed...`, `ARecordingOf...`, `IgnoresARecording...` and `EtcdsWordOverrulesARecording`.

**Cost.** The wire's header changed, and a starting forwarder needs two datagrams to learn its id.

## It went back to an earlier id

Found by the simulator, with `--seed 81001282 --kind long` at commit 1d317ca. A forwarder waited minutes for etcd. Once it was registered, three hosts dropped all that it sent for the remaining 5 minutes, and its new flows to them were refused or not answered.

A startup forwarder numbers its datagrams above any forwarder's, so the forwarder goes on from there if its own id was used. But only the last id was remembered, and a startup forwarder goes back to its predecessor's when only that is still named, as behind a cut.
The forwarder then began at 0, and whoever had heard its id before took everything for a replay. Every id that the process has sent under now counts, at no cost.

Test: `StartupForwarderTest.SoIsOneWhoseIdItUsedBeforeItWentBackToAnEarlierOne`. That seed now passes.
