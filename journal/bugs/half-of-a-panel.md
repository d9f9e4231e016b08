# Half of an even panel called a connection gone that had opened beyond a split

**Found by** `--seed 103005400` at commit 6ed565cc, with six copies in eight sites.

**Cause.** Three of six voters are witnesses, and so are the other three. A place moved just as the split began. Its new home copied the far three, which made a quorum there with no rebuild,
so no host knew of a new epoch. Voters that are cut off doubt themselves only after 1.15 s, and the reset came at 0.8 s.

**Fix.** If some panel is not every site, "no home has it" takes a quorum of the panel. Any catch-up meets a quorum, and one of those would then know the new epoch. Failing that, the hosts are asked, as when the homes fail.
A panel of three or five is not affected, but passes through an even size when a place is handed over.

A first form held only for TCP, and only with no majority of sites in sight. But a UDP flow got its error in the same way, and a side that has just regained a majority may be as stale.

**Cost.** If an even split halves an even panel, a new UDP flow now waits for the split's end, as it does where its side has fewer of the voters. It used to be refused. The simulator's judge
demanded that refusal (`--seed 2520 --kind one-fault` at commit 333cee7e), and no longer does. A place can move, and a flow open, in the 200 ms before the other half suspects the split.

**Test.** `Panels.HalfOfAPanelEndsNoConnectionThatOpenedAfterAPlaceMoved`.
