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

## The flood yields

A model-labelled tester's drill refused 183 before its fault, and answered UDP flows after 5 s, though its lab was on time. The lab outranks the nodes, and all 24 processes had two cores, which were 97% busy.
A forwarder started rounds whenever it had just caught up, nearly all for the flood, so it and the homes never stayed so. Second SYNs and UDP flows waited behind those.

Now a forwarder that has been behind in the last 250 ms defers a flood's first SYNs at once, and starts up to 1,000 second SYNs and UDP flows a second even while it is behind.
Familiar clients are deferred only if the flood comes from such networks too. The cost is a second for some who would have waited 425 ms.

| That drill on two cores, two runs each | Before | After |
|---|---|---|
| Refused before the fault | 66, 137 | 4, 0 |
| No answer within 2 s | 58, 72 | 1, 1 |
| Refused in all | 761, 1,024 | 542, 483 |
| Reset late | 19, 109 | 17, 32 |

Test: `StarvedFlood.CostsNoPlayerAtAForwarderWithAThirdOfACore`, which had 158 refused. Either half alone did little, and some settings of that test are worse than before.
Ageing the inbox in real time, so that a starved home sheds proposals sooner, helped the test and harmed the drill.

**It took a rush of real clients for a flood,** as a model-labelled developer found: until their first handshakes end, none is confirmed. So `lossy-network` failed by chance, with first SYNs deferred in its ramp.
A flood must now have lasted for 600 ms, or have 2,000 unconfirmed SYNs a second. The wait alone, or with 4,000 or 8,000 a second, had the test above refuse 160 to 207, so that test is near an edge.
A larger real rush at a forwarder that is behind still waits for its second SYNs. Test: `StarvedFlood.IsNotSuspectedOfTheFirstPlayersAtAForwarderThatHasStalled`.

**What is left** is in `KnownIssueStarvedFlood`. After a failure nothing is deferred, so a forged SYN from a familiar network cannot be told from a player's.

**The ledger** was suspected, since such drills seemed to refuse more with it. In a profile of one it has 4% of the nodes' time, so it brings the shortage that much nearer, and is no cause of its own.

**With no flood,** 2,500 new flows a second and their fabric took 96% of two cores, and nobody was refused. The tester's run, which refused 1,123, got 84% of them. That is an overload.

## Late resets

**Seen** by a model-labelled tester, in a flood through a site's loss on starved cores. Its median count of late resets rose from 23 to 44 when the flood began to yield.

**Cause.** The verdict is late. A forwarder whose timers run 20 ms late [counts silence eight times more slowly](../starvation.md#the-rules), and a flood on too few cores makes them that late.
These are drills of 24 nodes on two cores, with 18,000 or 24,000 forged SYNs a second. Each resets about 400 clients. They are not the tester's own drill.

| Code | Runs | From suspicion to verdict | Reset late |
|---|--:|---|---|
| As it is | 6 | 1.1 to 3.3 s | 0, 77, 77, 356, 388, 418 |
| The flood does not yield | 6 | 1.0 to 4.3 s | 0, 367, 371, 391, 391, 415 |
| No node takes itself for starved | 3 | 1.0 to 1.2 s | 0, 0, 0 |

No reset was late where the verdict took under 1.2 s. The runs differ far more among themselves than by the yielding, and do not show that it made this worse.

**Failed.** The last row is no fix: `Starvation.ResetsNobodyThoughSomeNodesWaitMuchLongerThanOthers` then resets 16 live connections, which is worse than a late reset.
Counting only a whole site's silence at full speed was not built. A starved monitor may be behind on its own socket, and a wrong verdict would reset a site's players.

**Test.** `KnownIssueStarvedMonitors.ResetADeadSitesClientsInTime`. If the forwarders wait 15 ms at a time for their cores the resets are in time, and with 45 ms they take several seconds.
