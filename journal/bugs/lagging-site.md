# One lagging site delayed every moved connection there

**Problem.** On Kestrel's links, with one site reading etcd 5 s late and weights that change every 3 s, a site's loss gave a `fabric_delay_ms.p99` of 354 ms. Version 0.3.0 had 4.

**Cause.** A home must not pass a packet to [a forwarder that is not there](lost-ways.md). So it asked the host itself, across the wide area, whenever the host's site had read further in etcd. A new weight was enough.

| Option | Outcome |
|---|---|
| Trust a forwarder that has been heard lately | Not built. With few new connections most are not heard, and the first packets after a loss are those that count. |
| Ping the other sites' forwarders while memberships differ | Not built. That is a thousand peers for each of Kestrel's forwarders, at every change. |
| Go by the seating whose seats all vote, which reports carry already | Not built. It is empty while any seat catches up, as after a site's loss with small panels. |
| **Monitors report the revision since which their site's forwarders have been the same** | Chosen. It is one number, and answers the very question. |

**Result.** At 90,000 connections on four busy cores, p99 fell from 354 ms to 34 and 63, and p999 from 362 to 44 and 106. The median was 8 to 10 ms in all three runs. The target of 10 ms at p999 has yet to be shown on quiet cores.

**Left.** A site that has missed the replacement of one forwarder still asks every host of that forwarder's site itself.

**Tests.** `MovedPackets.NoneWaitsForARoundTripAtASiteThatLags` had 114 slow connections of 200 without the fix. `ReplacedBesideHost` still shows that no packet goes to a forwarder that is gone.
