# Votes of ended connections stayed for over 25 minutes

**Found by** the simulator, in a long run with many faults. It was a known issue of 0.5.0, with no known cause.

**Cause.** They were [ballots from the future](ballots-from-the-future.md). A build with only that fix taken out repeats 0.5.0's run to the digest. At its end the
fabric's clock reads 1,855 s, and the votes that are left have ballots of up to 3,020 s.

The 756 votes and 108 holds that [the soak](../soak.md) left were not traced. Deposits cannot explain the holds.

**Test.** `sim.leftover_votes` has the same seed, and is no longer expected to fail.
