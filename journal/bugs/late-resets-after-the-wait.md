# The wait for the quorum made a few resets late in an even split

CI found this, in `drill.partition`, in a change that had not been released. One or two of 800 resets came after 2.27 s.

**Cause.** Against [the collapse](collapse-after-a-loss.md), a forwarder without a quorum waited 400 ms before it opened cases. A case then has no time to spare.
That a client's answer to one probe was missed is inferred from the times, and was not traced. The twin never showed it, in 60 seeds.

**Fix.** Only a forwarder with over 40,000 players waits. A smaller one cannot be overloaded by its cases.

| Program | Drills with such a reset, in slow motion |
|---|--:|
| 0.6.0 | 0 of 24 |
| With the wait | 7 of 24 |
| With the wait only for many players | 0 of 30 |

**Left.** A large forwarder still waits, so it can still have such resets.

**On the way.** At first only TCP's wait was narrowed. Seed 173 of `sim.quick_seeds` then had a new UDP flow answered after 2,077 ms: it waited out the end of a split, and needed a second round.
Narrowing UDP's wait too, so that there is one rule, changed that run and the seed passes. That does not fix such late answers, which fresh seeds show on 0.6.0 as well.

**Tests.** `drill.partition`. `AHitchOfAllLinks.OpensFewCasesAndCopiesFewVotes` now lowers the size of a crowd, so that its forwarders count as large.
