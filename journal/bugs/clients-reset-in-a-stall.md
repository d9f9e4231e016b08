# A client's RST was dropped while its agent stalled

**Found by** a tester of the core. Of 40 clients that aborted in a pause of 0.8 s, up to 35 kept their servers' sockets and their places in `flows_per_address` for two minutes.

**Cause.** A forwarder took a RST for a silent host to be the answer to a probe, and told only the homes.

**Fix.** It also tunnels the RST, unless the host is dead. It takes the cached route, or else the one that the votes name. The gate checks the hold and the number as always.

**Cost.** One datagram to a doubted host for each closed client that answers a probe.

**Test.** `OwedResets.AClientsOwnWaitsForAStalledAgent`.
