# Reordering put off the resets in a split

Found by a model-labelled check of the promises. It came with [the cure for stays that were assumed](../seen-stays.md).

**How it showed.** In an even split with 1 to 4 ms of jitter, about half of the busy TCP clients across it had no reset in 2 s, and some none at all.

**Cause.** A hole in a client's bytes shows that it was elsewhere, and begins its stay anew. A segment that overtook another looked the same, and a burst of resends that came out of order seemed to have moved on.

**Fix.** The stay is put back if the missing bytes all come within 20 ms. Until then it counts as begun anew, so no reset rests on the hope.

**Failed attempt.** Mending only the holes left 42 of 54 late, since the resends were the larger part.

**Cost.** About 50 bytes for each open case. Reordering by over 20 ms still puts a reset off.

**Test.** `Stay.OutlastsSegmentsThatOvertakeEachOther` and `Stay.OutlastsBurstsOfResendsInAnyOrder`.
