# The players of a removed address got no reset

**Found by** a model-labelled tester.

**Cause.** A forwarder answers only from its services' addresses, and the router soon brings it nothing for another. An agent kept the holds that no service covers, since its file may only be mistyped.

**Fix.** An agent ends the connections on an address that both its own file and etcd's record lack. Either alone is no evidence: one slip, in a file or in `service update`, would reset every player.
A UDP flow keeps its hold, and gets an error each second for as long as it is heard.

**Cost.** Players are told 1 to 3 s after the later of the two changes. If the forwarders are restarted first, which the manual no longer advises, they wait in silence until their agent's restart.

**Tests.** `ARemovedAddress.*`, and `tests/kernel/test_removed_address.py`, which failed before.
