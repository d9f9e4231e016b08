# Refusals long after a flood that ran through a failure

**Found by** the simulator: seed 55000520 (`mixed`) at commit 4a43179.

**Cause.** Within 1.75 s of a failure no SYN is deferred, so one that finds the common places taken may borrow from the first half of the repeaters'.
A flood of 0.3 s met a cut, borrowed that half, and kept it for minutes. Floods at other sites then shrank the share: 28 of 39 places were taken.
Five seconds later a real client came just after another cut. It could neither borrow nor be deferred, and was refused. A gate's places had the same fault.

**Fix.** The half binds only while a flood runs. An ingress counts its recent first SYNs. While they exceed its confirmed ones by no more than a quarter, and 32, any free place is lent.

**Cost.** A flood too small to be noticed, of 128 SYNs a second or a quarter of the real ones, can borrow beyond the half during a failure.

**A burst.** More than 32 real clients at once look like a flood, and all 60 of `BurstAfterAFlood.IsServedThoughItComesAtOnce` were still refused. A SYN that its host has no place for now waits up to 425 ms for the count to fall. A flood's refusals come that much later.

**Tests.** `Flood.ThatRanThroughAFailureRefusesNobodyAfterTheNext`, and the same in `FloodOfSmallHosts`. Without the fix, 6 and 20 of their 20 clients get no place.
`Flood.ThroughManyFailuresTakesNoMoreThanThroughOne` guards the other half. The seed passes with the fix, but its run has changed by then.

## Another cause: too little CPU

A model-labelled tester saw 24 real clients refused in a drill's flood, before any fault. That is not this bug, since the fix does not stop it.
With 8 forwarders, 10 agents, etcd and 48,000 forged SYNs a second on three cores, it came in 1 of 7 runs before the fix and in 3 of 7 after it, and also with 18,000 a second.
Each of those runs had its lab at least 39 ms late. In a run that was measured the cores were about 95% busy, and the forwarders began 211,000 rounds, nearly all for forged SYNs.
`KnownIssueStarvedFlood.GetsNoPlayerRefused` has the same symptom. Only real clients are refused there, and two in the drills were refused 1.5 and 1.8 s after their first SYN.
In that test all 213 are second SYNs, which cannot be deferred again, and got no turn while the forwarder's inbox was behind.
Letting those start all the same was built, and taken out: 164 were still refused.

## The ledger on starved cores

Six sites on three cores lost one of them in a flood of 24,000 SYNs a second. Before the ledger 6 to 16 real clients were refused in a run, and with it 8 to 48. With no flood it was 4 to 14, and 2 to 11.
The nodes use about a tenth more processor time in that flood than they did, and the ledger's writes and page faults are the largest new entries in a profile.
With the ledger switched off, 8 to 37 were refused in four runs, and three of them held. Of four with it, none did. So it is suspected, but not shown to be the cause.
