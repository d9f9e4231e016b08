# Five old misses under load

Earlier runs left these notes with no test. Each was run again.

## Every node stalls for 500 ms

It still shows. `scenarios/large/stall-under-load.toml` at `--scale 0.004` had 577 of 180,000 connections late with 0.5.0, and 746 now. Those that we read had lost a packet and its resend at a router with no route, and were at most 0.15 s over.

| Tried, on eight cores, one run each | Late |
|---|--:|
| As it is | 457 |
| The first nudge waits 280 ms for the routers | 607 |
| Nudges at four times the pace, and twice as often | 543 |

Neither was kept. The other half of that note, two restarts of an agent 300 ms apart, was not run again. Test: `test_known_issue_every_site_may_stall_for_half_a_second`.

## One forwarder's stall rehashes its site

It still shows: `KnownIssueStalls.AForwardersStallMovesNoSiblingsPlayers`. The cure would be for the keeper to wait 650 ms in place of 250.
We tried that in virtual time, by adding the wait to the router's time, with a forwarder that hangs for 3 s. Of its 1,617 connections 547 were then late, where none had been. So the wait stays.
A forwarder that stalls again and again is now [relieved](relief.md), and its route stays lowered.

## Resets were later in a large fabric

The suspect was the clock that crawled whenever a node's timers were late, which [has been mended](bugs/one-slow-monitor.md). With 72 simulated forwarders that wait 45 ms for their cores, the resets are within 100 ms of those with three.
The run on 74 machines could not be repeated. Test: `StarvedMonitors.AreNoLaterInALargeFabric`.

## Over 3.3 times capacity

The same rig now has no third SYN at 3.3, 4, 5 or 8 times its capacity. We did not look for the change that cured it. Test: `FiveTimesCapacity.LeavesNobodyUnanswered`.

At 11 times, refusals alone fill the cores.

| | Third SYNs | Of open connections' 720,000 packets, delivered in the burst |
|---|--:|--:|
| As it is | 2,091 | 606,377 |
| A forwarder that is far behind drops SYNs unanswered | 50,265 | 700,901 |
| It refuses them, and defers none | 991 | 610,353 |

Neither is a cure. Test: `KnownIssueOverload.NobodyIsUnansweredThoughRefusalsAloneFillTheCores`.

## Late resets that nobody had traced

Those on full cores and among stuttering nodes fit [the slow monitor](bugs/one-slow-monitor.md), but their runs were not kept. The 87 UDP errors after a stall were not run again.

Seed 9401150 has two faults. A site's votes lag, so it lowers its route, and 80 ms later the fabric splits. For 1.1 s after such a lowering, a pause of 250 ms in a client's packets may hide a visit to another site, and restarts the proof that it is cut off.
Without that rule the seed passes. A campaign of 700 cuts was no better and no worse without it. The rule stays, since it guards against a wrong reset. Test: `KnownIssueStalls.ASplitJustAfterALagResetsItsClientsInTime`.
