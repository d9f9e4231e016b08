# The storm after a site's loss, and slow routers

## The problem

The seconds after a loss set a fleet's size. In 0.4.0 a lost connection cost the forwarders 7.6 µs and the agents 2.9, against a roofline of 0.8 and 0.2: 14 messages and packets, and one scan.
The aim was 3 and 1. **It is not met.** Separately, probes stopped after 13 s, so silent clients behind a slower router hung.

## The changes

| Change | What it removes |
|---|---|
| The prober lists the clients that have not answered, and scans again only if the home forgets a number. | By count, 12 of 16 scans of each shard. Its scans fell from 226 samples to 69, or by 0.8 µs a lost connection. |
| An agent keeps a deposit's bytes unread. | Decoding and allocating each vote. With the next two, `malloc` left the top of the profile, where it had 1.5 µs. |
| A silent host's packets wait at their ingress, and the home gets each client's number once. | The packet's trip, its copy and the answer. Messages to homes fell from 179,000 to 140,000 for 50,000 lost and 42,000 moved connections. By count, one is about 20 bytes in place of 55 to 350. |
| Waiting packets share blocks, and answers quote an id. | An allocation for each packet, and a hash map. |
| A deposit goes to a host of the home's lane, and the ingress repeats the RST. | By count, the relay of every deposit, and all but one RST between lanes. Not measured. |

The changes were not timed one by one.

## Figures

Just before and after, in turn, on four cores of a machine with twice as many busy threads as cores. So only the ratios mean anything, and they are noisy.

| µs for a lost connection | Before | After |
|---|---|---|
| 600,000 silent connections, three pairs: forwarders | 12.6, 12.2, 14.2 | 10.3, 11.6, 12.0 |
| The same, agents | 6.0, 5.5, 6.2 | 4.5, 5.3, 5.2 |
| 300,000 of Kestrel's mix, one pair: all that the loss adds to the forwarders | 23 | 14 |

One run of 0.4.0 there gave 10.2 and 4.7, so with silent clients **no gain over 0.4.0 is shown.** In the mix the worst second took 2.06 cores before and 2.01 after, and 671 and 607 connections were refused. Both runs were starved.
Bytes between machines, and the cost of a moved connection alone, were not measured.

## What is left

The profile is flat. Of the storm's own work the largest parts are fresh pages (`post_alloc_hook` and page faults, about 1.6 µs), waking and sleeping (about 1.2), the agents' nudges and young clients (1.1),
and then deposits, scans and notes at 0.35 each. So the next steps are memory that is ready before the loss, and rests that moved packets do not cut short.

| Not built | Why |
|---|---|
| Ask only as many homes as there are witnesses | An estimated 0.4 µs, none with three copies, and a lagging site would turn notes into lookups. |
| Reset on the ingress's cached route, with one question for each host | It would remove every message between homes. But a route that lost packets have kept fresh may be stale, so it needs a new rule in the model. |
| Send probes through the client's lane | A real router knows no lanes, so it would only add a hop. |

## Slow routers

After the fourth round the witnesses take turns, with one probe a second for a minute. Longer gaps would miss the 2 s after a route's move. A client that has vanished costs under 70 probes, and no further scan.
Tests: `SlowRouter.*`, and the simulator's kind `slow-router`.

With routes of up to 18 s on Kestrel's links and 4,000 connections, `fabric_delay_ms.p99` was 4 ms. With the site returning empty it was 6 and 9, and 28 and 47 in two drills that shared four cores.
Those runs were made before these changes, and none showed the 166 ms that had been reported. They did find `KnownIssueSlowRouter.AReturningSiteRefusesNobody`.

## A wrong guess

Two tests of quiet flows failed, and the prober was suspected. Their harness charges for each element of any field named `entries`, which the deposit's bytes had just been called.
