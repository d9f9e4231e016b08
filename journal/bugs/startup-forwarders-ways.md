# A startup forwarder's wrong ways

## A local address in another site

**Found by** the simulator, in 4 `long` runs of 22,000, such as seed 97006476 at commit f6a7d33.

**Cause.** With no etcd, a startup forwarder lists its site's hosts from their heartbeats, which give only the local address. That passed for the wide-area one too.
On a detour it was given to a relay in another site, which used it if it did not know the host.

**Fix.** Such a host has no wide-area address, so the relay goes by its id alone. **Test.** `NoEtcd.ADetourToAHostThatOnlyItsHeartbeatsHaveNamedUsesNoLocalAddress`.

## Packets passed to a site that is cut off

**Found by** a model-labelled review of 0.3.0.

**Cause.** With no monitor in its own site, it passed packets to any other. If that site had no way to their host, it took them for a stay, and reset clients whose own ingress had a way.

**Fix.** While a monitor that it would pass to has no quorum in sight, it fetches routes from the agents and tunnels by them. With a quorum there is a way round or a verdict.
A packet with no route is still passed on, so the clients of a host that it cannot reach either are reset as before.

**Cost.** A host that dies after giving its routes leaves those clients unanswered until the forwarder registers, or withdraws its route after 4 s.

**Not chosen.** To count no passed packet toward a stay. The clients would hang in place of being reset.

**Test.** `AnUnregisteredForwarder.KeepsItsClientsThroughACutLinkElsewhere`.
