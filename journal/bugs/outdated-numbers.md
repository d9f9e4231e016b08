# A forwarder whose wall clock had stepped back was not heard without etcd

**Found by** the fixer of [the exits without etcd](exits-without-etcd.md), in the simulator. Its players hung until etcd was back.

**Cause.** A startup forwarder speaks under its predecessor's id, and takes its sequence numbers from the wall clock. Its peers took the lower ones for replays.

**Fix.** A node that drops a startup forwarder's datagram as too old answers `Outdated`, with the last number that it has seen, and the sender goes on from there. The sender greets each monitor that it hears, so that this happens early.
A file would not do, since the usual step comes with a reboot. The fabric's clock would not either, since two quick starts may read it a trip apart.

**Cost.** A new message, which 0.5.0 skips. After such a step, the packets of one round trip are lost.

**Tests.** `StartupForwarderTest.PacketsArePassedOnThoughTheWallClockHasSteppedBack`, which was an expected failure, and `RoutesAreFetched...`. The tests of `AnExit` no longer turn that fault off.
