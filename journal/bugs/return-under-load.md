# A site that returned under load refused its players

**Found by** a tester of the limits, in a drill with 250,000 connections for each of six forwarders. A site lost power, and returned 3.7 s later with empty
disks. 92,000 newcomers were refused in a calm, though the other five sites had been serving everybody.

**Cause.** A new forwarder preferred its route before it had any votes, so each player that came back needed a wide lookup. It also asked for all of its shards
at once. Their pages stood in its inbox before other sites' messages, seemed lost, and were asked for again from more homes.

**Fix.** A forwarder that starts keeps its route low until its site has caught up, if a majority of the other sites has its votes. A copy that no round
waits for has a pace, and a page is not taken for lost while the inbox is behind.

| In slow motion | Refused in a calm | Late after the return |
|---|--:|--:|
| 0.6.0, two runs | 126,452; 150,150 | 8,126; 14,264 |
| A trial that only kept the route low, two runs | 153; 6,923 | 127; 0 |
| The fix | 0 | 0 |

**Cost.** A new home does not know how large its shards are, so it first asks for about a hundred. A small table's catch-up takes a round trip more.
A site's players come back later, by the length of the copy.

**Tests.** `ASiteThatReturns.DrawsNoPlayersUntilItHasItsVotes` and `CopyPace.*`.
