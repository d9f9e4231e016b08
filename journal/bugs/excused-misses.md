# A drill said "held" though players were late

Found by a model-labelled check of the promises. Behind a router of 900 ms, 24 players were over a second late. The checker excused them, since a perfect fabric
would have been late too, and the drill ended with `verdict: held` and the status 0. The manual said that 0 means that every promise held.

The verdict's line now counts the excused misses, and the manual says how to make them fail a run. That costs nothing. Test: `Report.TheVerdictsLineNamesWhatWasExcused`.

The status is still 0: `KnownIssueVerdicts.ADeadlineThatTheRouterUsedUpBreaksARun`. Version 0.3.0 documents the excuses, so scenarios that pass by its manual would begin to fail,
and whenever the emulator loses packets they would fail by chance. No change to the fabric could make them pass again.
