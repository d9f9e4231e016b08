# A host whose site had no forwarder went by its last view

**Found by** a model-labelled tester, with four sites of one forwarder each, one of them dead. That site's host went on serving. When it died too, about one in eight of its newest silent players behind a NAT was never reset.
Its firewall's drops went unnoticed, address affinity forgot its players, and its idle UDP flows never ended.

**Cause.** An agent applies only its own site's views. The last one had the dead forwarder for alive, so the host's routes and releases went there. And with no fresh view, it had no quorum in sight.

**Fix.** While its view is old, an agent tells a home that it hears, or else one in a site whose monitor answers it. A quorum of such sites is a quorum in sight. It keeps the UDP flows of any other site, as through a split.

**Cost.** None was measured. Its verdicts on single nodes are still those of the last view, so it sends no nudges, and may tell a far home that has died since; the audits make up for that.

**Tests.** `AnOrphanedHost.*`.
