# A moved packet's way that loses everything

**Found by** a model-labelled review of 0.3.0. With lanes, a site's loss beside a lagging membership and a restarted forwarder stalled one moved player in eight, for up to 5.7 s.

**Cause.** A moved packet went to a forwarder that was not there. A node is alive until its site's monitors list it, and they list only those of their own membership. Nothing came back, and each resend took the same way. The ingress kept copies of only 64 packets, and of no bare ACK.

**Fix.** If the monitors' silence about a forwarder means nothing, the home asks the host itself. And the ingress keeps every TCP packet that it passes on, and looks up those that get no answer. A home that keeps a packet for a host in trouble now says so, with `Kept`.

**Cost.** A round trip between sites while memberships differ. Up to 65,536 copies and 16 MiB at an ingress. It takes back 5,500 a second, or 500 while it is behind, since a busy fabric must make few lookups.

**Tests.** `ReplacedBesideHost` and `MovedPackets.NoneIsLostOnAWayThatLosesEverything`. Both fail on 0.3.0.
