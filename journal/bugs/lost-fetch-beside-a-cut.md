# A startup forwarder whose fetch was lost passed its players to a site that reset them

**Found by** fresh seeds: `--seed 102006083 --kind long`, at commit 0cae2a56. Later changes moved that seed's run, but did not cure the bug.

**Cause.** etcd was down, s1 could not send to s2, and both forwarders of s0, the only way round, had crashed. One ran as a startup forwarder, and could reach the host in s2.
It asked for its routes once, at 47.3 s, and had none a second later. The links lost 1%, and the loss of that request or its answer is inferred, not seen. The next sweep is 3 s later,
and a forwarder asks nobody about a missing route of a shard that it fetches itself. So it passed the client's packets to s1, although `Passer::may_strand()` was true.
s1 took them for proof that the client was cut off, and reset it.

**Fix.** While `may_strand()` holds, each TCP packet with no route makes it ask every host for that one tuple, within the 50,000 questions a second that stuck clients' searches already had.
A sweep for each such packet would let forged packets draw whole lists. To repeat the fetch for the hosts that have not answered would miss a single lost page, and a sibling's lost fetch.

**Test.** `AStartupForwarder.ThatLosesItsFetchBesideACutResetsNobody`. With the path to the host out for the first 700 ms, 19 of 48 clients were reset, and now none is.

**Another find** of that campaign, `--seed 102006113 --kind race`, is the known late return of a site with lossy links. Its links lose nothing by chance, but amid many brief cuts they were
judged to lose 12 to 16%. Relapses raised the wait for a new trial to 20 s, and the judge allows 10 s.
