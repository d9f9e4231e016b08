# Refusals long after a flood that ran through a failure

**Found by** the simulator: seed 55000520 (`mixed`) at commit 4a43179.

**Cause.** Within 1.75 s of a failure no SYN is deferred, so one that finds the common places taken may borrow from the first half of the repeaters'.
A flood of 0.3 s met a cut, borrowed that half, and kept it for minutes. Floods at other sites then shrank the share: 28 of 39 places were taken.
Five seconds later a real client came just after another cut. It could neither borrow nor be deferred, and was refused. A gate's places had the same fault.

**Fix.** The half binds only while a flood runs. An ingress counts its recent first SYNs. While they exceed its confirmed ones by no more than a quarter, and 32, any free place is lent.

**Cost.** A flood too small to be noticed, of 128 SYNs a second or a quarter of the real ones, can borrow beyond the half during a failure.

**Left.** More than 32 real clients in one burst look like a flood until the first are confirmed. If half of the places are still taken then, some are refused as before.

**Tests.** `Flood.ThatRanThroughAFailureRefusesNobodyAfterTheNext`, and the same in `FloodOfSmallHosts`. Without the fix, 6 and 20 of their 20 clients get no place.
`Flood.ThroughManyFailuresTakesNoMoreThanThroughOne` guards the other half. The seed passes with the fix, but its run has changed by then.
