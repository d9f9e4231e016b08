# The upgrade cut off UDP players who had come before their claim

**Found by** the tester of clients. It also hit IPv6 players who had once drawn a "too big".

**Cause.** The file of 0.5.0 gives such a flow no target, though its kernel has since led it to the claim's. The conversion trusted the file.

**Fix.** Such a flow is tied to its port's claim, and so [follows that](first-target.md) unless the host has a socket for it.

**Test.** `OlderTargets.AUdpFlowThatIsOlderThanItsPortsClaimMayHaveFollowedThat`.
