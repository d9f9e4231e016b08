# Two fixes broke the upgrade from 0.5.0

A tester of the fixes and a run of `tests/upgrade/run` found it before any release. A mixed fabric never got ready, and a rolling upgrade refused about 60 players.

**Cause.** The fixes had added fields to messages that 0.5.0 also sends. Those have no length, so each release misread the other's heartbeats. No test in CI has 0.5.0's program.

**Fix.** The new facts travel in new kinds and in spare bits.

**Test.** `ReleasedMessages.KeepTheirLayout` has the sizes of each kind's fields, taken from 0.5.0's headers. It does not notice a changed meaning.
