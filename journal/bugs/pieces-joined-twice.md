# A copy of a fragmented datagram could be joined again after a restart

**Found by** the model-labelled review of known bugs, from a limit in the guarantees: a copy that the network holds up across its receiver's restart could arrive twice.

**Cause.** Most of that limit [had been cured](copies-across-a-relays-restart.md), and its sentence had stayed. One way was left. A startup forwarder joins the pieces that others pass on, under its predecessor's id. It has none of that process's replay windows, and leaves none to a forwarder that resumes.

**Fix.** A new process takes no passed piece that came to the fabric before its own start. For its first 850 ms it also takes none while its clock is behind the piece's, since it cannot tell the age. After that time any such piece has expired.

**Cost.** Scattered fragments that are on their way as their joiner starts are lost, as they would be a moment sooner.

**What is left.** A kernel tunnel's packet has no sequence number, so a copy that the network makes of one is delivered, like a copy that is made on the player's way. The guarantees now say that.

**Test.** `StartupForwarderTest.JoinsNoPiecesThatItsPredecessorMayHaveJoined`.
