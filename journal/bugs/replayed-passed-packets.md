# A replay of a startup forwarder's datagram doubles nothing

The model-labelled review of known bugs listed this from [an earlier entry](lost-datagram-at-return.md): a monitor takes such a datagram with no replay window, so its packets might come twice.

**It is not a bug.** The monitor does take each copy. But a startup forwarder [names](../named-datagrams.md) every UDP datagram that it passes on, and the gate delivers a name once. TCP drops its own copies.

**Test.** `PassedOnTest.AReplayedOneReachesItsServerOnce` replays one eight times in 800 ms.
