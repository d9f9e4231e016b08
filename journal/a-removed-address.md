# The players of a removed address get no reset

**Found by** a model-labelled tester. Open.

**Cause.** A forwarder answers only from its services' addresses, and the router soon brings it nothing for another. An agent keeps the holds that no service covers, since its file may only be mistyped.

No fix was tried. The agents would have to end those holds once etcd's record has lost the address, and before the forwarders restart. Its own file is no evidence: a slip there would reset every player.

**Test.** `KnownIssueRemovedAddress.ItsClientsAreReset`.
