# What limits the connections a core

## The trial

Kestrel's own scenario lasts 60 s, too long for a search. But votes are released only 20 s after a close, so an early
loss would find the homes without part of their work. The trial opens its connections in 10 s, loses a site 22 s later,
and runs 5 s more. That sees only the start of the 10 s in which `presence` clients reconnect.

The search is a ladder, not a bisection, because the verdict is noisy. At 25,000 a core the 99.9th percentile is the
21st worst of 21,000 moved connections. Three runs of one build gave 2.1, 2.2 and 10.5 ms; the cause of the third was not found.

## A wrong guess

We expected the lab to give out first, and the result to be a lower bound. No run was void: at 1.58 Mpps the lab took
8.6 cores and was under 2 ms late at the 99th percentile. The first trials failed with forwarders only half to two thirds
busy on average, so the mean load was not the limit either.

## The pace of probes

Homes probed the dead site's clients at up to a million a second, and each answer starts a lookup at an ingress.
Commit ba923e3 cut the pace to 150,000. Other commits lie between the columns, so that is the likely cause of the gain, not a proven one.

| Connections a core | `p999` in ms at 8a475a7 | At 01a80d3 |
|---|---|---|
| Bundled, 25,000 | 8.8 | |
| Bundled, 50,000 | 12.2 | |
| Bundled, 100,000 | 71.7, 30.8 * | 4.4, 4.6, 4.8 |
| Bundled, 150,000 | | 14.3 |
| Bundled, 200,000 | 71.2, and 921 resets late or missing | 15.8; the last reset at 1,828 ms |
| Single, 25,000 | 4.4 | 2.1, 2.2, 10.5 |
| Single, 50,000 | 78.8, 34.0 * | 47.6, 29.7 |

\* With four threads each for the lab's relay, clients and servers, in place of six.

A profile of six seconds around the loss showed nothing: 22% idle, and no function of ours over 2%. Cut into tenths of a second, a later
one showed the core full after the loss, with lookups on top ([figures](performance-0.2.0.md#capacity)).

What came next is in [overload.md](overload.md).
