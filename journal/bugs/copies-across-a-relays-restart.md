# A datagram came twice across a relay's restart

**Found by** the simulator, in 5 of 2,950 seeds. It had been changed to allow this.

**How it showed.** The network held up a copy of a datagram until its relay had restarted, and the server got the player's datagram twice.

**Cause.** A startup forwarder speaks under its predecessor's id, without its replay windows, and relayed the copy. And an agent whose replay marks were full gave away the first retired sender's, however lately that had gone.

**Fix.** A startup forwarder relays no players' packets. Those that are addressed to its own id wait for its forwarder. The oldest retired sender's mark gives way. Both allowances are gone from the simulator.

**Cost.** What is sent through a relay between its crash and its suspicion, 200 ms, is lost, as if it had stayed down. A startup exit still sends on a copied reply to a player.

**Tests.** `StartupForwarderTest.ItRelaysNoPacketThatWasSentToItsPredecessor`, and every campaign of the simulator. The choice of the mark has no test of its own.
