# An older Linux over IPv6 was taken for gVisor

A tester of the fixes found this, in a change that had not been released. A SYN that offered 20 segments of 1,440 bytes counted as gVisor's, so its client got no nudge and was 1.27 s late.

**Fix.** Both systems send that SYN, so it now counts as unknown. Such a client is nudged, and its window is never shut.

**Cost.** gVisor over IPv6 gets nudges, as in 0.6.0.

**Test.** `StackOf.KnowsTheOthers`.
