# A flood that sends each datagram twice fills the tables

**Found by** the model-labelled review of known bugs. The manual stated it as a limit.

**How it showed.** 9,000 forged flows each sent twice to servers that answer strangers, with tables of 3,000. A new player then found no room.

**Cause.** A UDP flow counts as confirmed when a datagram follows its server's reply. The fabric cannot read the game's protocol, so nothing in that datagram proves that the reply was seen.

**Failed attempt.** We let a UDP flow be confirmed only if a TCP client had lately come from its network. The player then got in. But a game with no TCP has no such network, so none of its players was ever confirmed or known.
Six other tests failed, among them those of real UDP players in a plain flood. We took it out. To ask for more datagrams would only make the flood send more.

**A second attempt** let no IPv4 /16 confirm more flows than half a table. The test's player then got in, but only because its flood comes from one network. With the same flood from 9,000 networks it found no room, as before.
A large carrier's real players would also meet that limit. We took it out. A flood that copies a real player's datagrams is the same, packet for packet, as real players who fall silent, and those are promised their server for 300 s.

**Fix.** None. A server that answers only a valid first datagram keeps out a flood that does not know its protocol.

**Test.** `KnownIssueForgedFlows.ThatSendTwiceLeaveRoomForPlayers`.
