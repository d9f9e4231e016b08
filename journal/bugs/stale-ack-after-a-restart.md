# An agent's quick restart reset live connections

**Found by** a tester of real sockets. Up to 60 of 60 clients whose servers had just shut and reopened a window were reset, on a host with 8,000 other connections.

**Cause.** The new agent opens its device before it replaces the old programs. Those queued an ACK with a shut window there, and passed the server's later reply themselves. The agent took the stale ACK for the server's present number, and disowned the client's next packet.

**Fix.** No packet shows a server's number until the device's queue has been emptied twice since the programs were replaced. Twice, since a reply that the kernel is unsure of goes through it again. Dropping the queue was the other way, but it has UDP replies too.

**Cost.** A server may be asked once more.

**Test.** `UnseenPackets.AnAckThatHasWaitedSinceTheRestartDoesNotShowTheServersNumber`. The device's part was checked only with the tester's script.
