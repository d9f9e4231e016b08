# Forwarders that had all restarted without etcd dropped every fragmented datagram

**Found by** a model-labelled tester of clients: 36 of 36 datagrams of 1,400 bytes passed, and none of 2,000.

**Cause.** A startup forwarder tunnelled only packets with a tuple, and left fragments to a registered forwarder. With none, they expired.

**Fix.** It has the forwarder's `Joiner`. The two differ only in where scattered pieces meet: a startup forwarder knows no live homes, so it takes a forwarder that the membership names.

**Cost.** None for a registered forwarder, and no format changes.

**Left.** Pieces that come to different forwarders, or last piece first with a pause, are lost if their meeting place is dead too.

**Tests.** `StartupForwarderTest.JoinsFragmentsInEitherOrderWhenItIsAlone` and `JoinsTheFragmentsThatOthersPassOn`.
