# A RST's copy hung the player's next connection

Found by a model-labelled review of 0.3.0. Behind a Linux NAT, 122 of 122 players who came back at once from the same port connected, and then hung.

**Cause.** A RST was repeated after 50 and 100 ms. A copy that came between the next SYN and its SYN-ACK closed the NAT's new mapping.

**Fix.** The copies follow the RST back to back, or are not sent. The first cure only made them due at once, and after a site's loss they still waited in line for up to a second.

**Cost.** One burst of loss can take all three. Beyond 10,000 resets at once, and 75,000 a second, a forwarder sends no copies. A client that sends again is told again; a silent one is not.

**Test.** `NotifierTest.NoCopyOfARstWaits`.
