# A claim outlived its time after its agent's stall

The review of the tests that failed by chance found it by reading.

**Cause.** After a stall the book adds the lost time to every claim. A renewal that was served first got that on top of its whole term.

**Fix.** No claim gets more than a whole term from now. It costs nothing.

**Test.** `ClaimsTime.GainsNothingFromAStallBeforeItsRenewal`. The race between the two threads was not reproduced on a real agent.
