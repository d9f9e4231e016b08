# A longer wait for resets

A model-labelled trial as a new user dropped a host's link for 1.5 s. Its players were reset, while those connected straight to the host outlasted 8 s.
No setting changed that.

## Options

| Option | Outcome |
|---|---|
| A later verdict. | Not built. The verdict also frees rounds, moves seats and ends rebuilds' waits, so every service and every newcomer would pay for one service's choice. |
| Prepare the resets as usual, and hold only the last step back. | Not built. A client's number is kept for 12 s and a case for 3.5 s, and a client that has been heard is not probed again. Each would need a longer life, and a short cut would cost a whole storm. |
| Begin all of it later, for that service's clients alone. | Chosen. During the grace an ingress only tunnels, and a home probes nobody. The last second then runs as a default silence does, with the same deadlines. |

So the rule in `decide` is one line, and both judges need only move each outage's start by the grace.

## What was not obvious

**A restarted forwarder knows that a host is dead, but not since when.** It would wait the whole time again. Counting only the time with a quorum in sight fails too:
with three sites and one lost, any restart takes the quorum from the last forwarder. So a forwarder that has just started, paused or regained its quorum asks the others,
and whoever has heard the host last is right. Putting the age into reports and views was rejected, since their lists are sent as differences and an age always differs.

**A new UDP flow and a young one look alike.** If a site is cut off, a host there may have answered a flow whose route never came back. Refusing it would reset it.
Such a flow waits if its round began before the silence, which is about a round trip's worth of newcomers. Any later one is refused as usual.

**A host whose card goes down loses its routes,** and its own agent then ended the connections after a second. That wait follows the setting too.

**TCP has backed off by the time the host returns.** The first drill had three late connections of 176 that a 4 s cut had stalled, one by 3 s beyond its end. The agent now nudges them as it does after an overload.

Tests: `Grace`, `kernel.grace`, `drill.longer-grace`. Three in twenty random runs draw a grace.
