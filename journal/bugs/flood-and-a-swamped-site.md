# Healthy forwarders buried a starved one in a flood's rounds

**Found by** a tester of 0.5.0: see [the earlier attempts](a-flood-through-a-failure.md#another-cause-too-little-cpu).

**Cause.** A forwarder that was behind deferred the flood's SYNs. The others had time, so they started rounds for theirs, and the slow one had to vote on each.

**Fix.** A monitor tells the others if most of its site's forwarders are flooded and short of time, and they pass that on. Every ingress then defers a flood's first SYNs at once.

| In the test's rig | Refused | UDP flows not opened | Refused after a site's loss |
|---|--:|--:|--:|
| Before | 533 | 708 | 801 |
| **Every ingress defers** | 0 | 0 | 569 |
| Only once the flood has lasted 600 ms | 171 | 105 | 590 |
| Instead, the slow home sheds proposals after 10 ms | 0 | 472 | 833 |
| Instead, it defers after a failure too | 533 | 708 | 92 |

The last was not kept. After a failure a SYN may be its client's second, and a third comes after the 2 s in which an answer is promised. So that case stays open.

**A regression,** found by a model-labelled tester. At first the slow site did not have to be flooded itself. One with no players then made a third of the others' send a second SYN.

**Cost.** A sudden rush of real players looks like a flood at first. Beside a forwarder with 30% of a core, a rush of 12,000 a second drew 16 second SYNs in place of none.
One of 24,000 a second drew 10,630 in place of 6,376, and had 13,821 refused in place of 14,208. These figures are from a trial build that always deferred.

**Tests.** `StarvedFlood.GetsNoPlayerRefused` and `StarvedFlood.KeepsNoUdpFlowFromOpening`, which were expected failures.

**An older weakness came to light,** through CI, and stays open. Once `SiteStrained` went out with every beat, the test of three times capacity saw packets 207 ms late.
The message only moved the run's timing: of 40 starting moments, 2 pass 100 ms with it, and 2 others without it.
It now goes out with every second beat, and the test passes with 98 ms. That is luck and no cure, so any change to the traffic may fail it again.
The likely cause is a forwarder that votes promptly while its packets queue, so that the others feel no back-pressure.
Two attempts failed: the inbox's shortest turn from 40 or 60 ms of delay changed nothing, and a half or a quarter of that turn left some runs failing.
`KnownIssueOverload.NoForwarderFallsBehindAloneInARush` shows it.

In 0.6.0 none of the 40 moments showed it at 108 connections a millisecond, which looked like a cure. It was none: at 126, all of 12 moments gave 141 to 228 ms,
and all of 6 gave 128 to 204 ms before that release's work on cost. The test now uses that rate.
