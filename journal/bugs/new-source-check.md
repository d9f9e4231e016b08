# The first players behind a new source check were refused late

**Found by** the project's own tests. They waited for about 3 s.

**Cause.** The next probe was up to a second away, the verdict took a second, and the flow then had a second's grace.

**Fix.** A new player has its address probed within 250 ms. A UDP flow that began after the last proof gets no further grace, since the verdict has taken that second already. With exits it keeps the grace, because the probes may have taken another exit.

**Cost.** A host with newcomers sends up to four probes a second for each address, in place of one.

**Test.** `ReplyTestTest.APlayerWhoComesAsACheckBeginsIsRefusedInTime`.
