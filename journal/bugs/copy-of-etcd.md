# A running copy of etcd confirmed claims and commands

A tester who tried [the first fix](lone-restored-member.md) found both gaps.

**A claim** counted as read once the forwarders' revision had passed its own. A copy that is ahead gives a revision that the real etcd then passes by other writes, so two hosts had one port.
Each view to a host now comes with `LastClaim`: how far the monitor has read, and the host's last claim in that. A claim or lease between the two was never written to the fabric's etcd, and gets 503.
That costs one short message in each view's datagram, in a fabric with claims. It is evidence against a claim, and not a condition for one, so a site whose monitors lack etcd still confirms claims as before.

**A command** that reached no admin port took etcd's word. It now calls forwarders through etcd, as a forwarder's replacement does, until one answers there. That costs two writes and about 50 ms.
If every registered forwarder is dead, the change is stored, but the command fails after 8 s and says so.

A list cannot do the same. It writes nothing, and must work while no forwarder runs, when the real etcd and a copy answer alike.

**Tests.** `tests/control/test_copied_etcd.py`.
