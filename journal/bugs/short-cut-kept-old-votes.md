# After a short cut, old votes refused returning players

**Found by** a tester of this version's fixes, before its release.

**How it showed.** 300 TCP connections closed while another site was cut off for 0.9 s. 32 s later their clients connected through that site, from the same ports. All were refused if the port's claim had moved, for over two minutes. If the old host had been drained, all opened on it.

**Cause.** The cure for [a collapse](collapse-after-a-loss.md) copied only the recent votes after a short cut. Such a copy cannot show what has been released, so the home kept routed votes until their slow audit. New rounds follow such a vote.

**Fix.** The recent copy is followed by a whole one, at the usual pace, 5 s after the cut. The lookups and resets of the cut are over by then. A handover carries that time.

**Cost.** Each short cut costs a whole copy again, only later. Until it ends, the old votes still steer. The script still finds 2 of 300 refused, and 13 on the drained host, about as in 0.6.0. That rest has not been traced.

**Test.** `AShortCut.LeavesNoVoteOfAConnectionThatClosedInIt`.
