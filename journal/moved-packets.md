# A moved packet is checked next to its host

## The problem

A forwarder that missed its cache asked the home in its own site, and tunnelled the packet to whichever host that home named. One home's vote is a hint:
it may have lost its round. So a packet could reach a host that never had the connection. The gate dropped it, but it was a guess, and a busy machine made it more often:
a home that took over 2 ms to answer counted as silent, and the packet then went to every site.

After a site's loss, hundreds of thousands of connections miss at once, and their first packets are the slowest that the fabric carries.

## Options

| Option | Delay added | Against |
|---|---|---|
| Read a quorum, then tunnel | A wide-area round trip | Too slow, and a case for each tuple. |
| Ask the hinted host from the ingress | A round trip to the host | The same. |
| Tunnel on the hint, and let the gate drop strays | None | The guess that we wanted gone. |
| Send the packet by the local home to a forwarder in the host's site, which asks the host next door | Two hops and one round trip, all inside sites | Chosen. The packet crosses the wide area once, and the route comes back behind it. |

A TCP packet leaves nothing behind at the ingress. If any step cannot go on, it returns the packet, and only then does a case open.
The shipped site-loss drill measured a delay of 2.45 ms at the median and 8.1 ms at p99.9.

## What failed

- **UDP without a case.** A packet sent to a home that had just crashed was lost, and nobody resends UDP. The ingress now keeps UDP packets while it asks.
  TCP's are still lost until the home is suspect, about 200 ms.
- **Any constant for "the home is silent".** A batch can outlast it. The wait now follows how long hints have lately taken.
- **Passing packets to a site with no live forwarder.** Its hosts may well be alive. The ingress then asks the host itself.
