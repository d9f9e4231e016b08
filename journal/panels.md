# Panels: a few sites vote on each shard

With every site voting, a new connection on Kestrel's links waits 80 ms at the median, and its cost grows with the number of sites. [The model](../spec/panels/README.md) had shown that a few sites may vote instead, and that a vote may move.
This entry is about building that. [The manual](../docs/operate/panels.md) has the figures for a user.

## The roofline

A first packet from site *i* to a host at the anchor *a* needs one more vote, from some *v*. So it waits at least the least of d(i,v) + d(v,a) − d(i,a), or a whole round trip if *i* is *a*.
On Kestrel's links that is 2 ms at the median and 19 ms in the mean. The drill measures 8.9 and 24.4 ms, and the lab's own hops are about 6 ms of each: with six copies it measures 80.0 and 85.6 ms against 74 and 80.

## Who knows which sites are near?

The plan was fixed panels first, and moves later. But nobody knows a distance or a weight when a fabric is founded.

| Option | Why, or why not |
|---|---|
| A matrix of round trips in every node's file | The user must measure it, and the key would stay for ever. |
| Wait with the founding until the sites have measured each other | A fabric must work with a majority of its sites, and the last may come weeks later. |
| **Found with the next sites in the list, and move the votes** | Chosen. Healing needs moves anyway, so there is one mechanism. A drill's fabric is ready 2 to 4 s later. |

Each steward writes its site's round trips into its seating. Any steward can then plan from the membership alone, also for an anchor that is dark.

## What etcd stores

A seating has one letter for each seat: a voter's, empty or outside, and a capital for the anchor. A seating with no letters, as 0.4.0 wrote them, has only voters. The fabric's record does not change.
The founding writes all sites' seatings in one transaction that needs all to be absent, and any other first seating needs its own to be absent. So of two forwarders whose files differ, one wins whole.

## The choice of host

The plan was to index the table of sites by the shard. With 4,096 shards and a table that changes with every weight, that names the anchor only by luck.
So a site keeps the share min(1, weight ÷ anchors) of its shards' connections, and the rest go to the sites that lack anchors, in proportion. The shares are then exact for each service, and no choice keeps more at the anchor.

## What was not foreseen

| Find | How it showed | Fix |
|---|---|---|
| A claim was confirmed once four of six sites had read it. The other two can be a panel's quorum, and would send its players to any host. | Reading | It needs a majority of every panel. A site that gains a vote grants only once it has read of that in etcd. |
| Two voters that are cut off together are a quorum of the panel that they know. The others move their votes and rebuild, and the two would call the new connections gone. | Reading the model's assumption | A home doubts itself after its site has been out of touch, as it does after being alone. |
| A returning site's own steward took its votes back at once, since it had not seen itself dead. | A script | A steward that is new, or was paused or cut off, takes no site for steady. |
| As a dark site's votes moved, 11 to 26 connections were refused, in three drills of four. etcd told one voter 500 ms after the runner. It dropped the proposal, and the runner put off its resend since other rounds were winning late. | A drill. The simulator's load was too thin to show it. | A home keeps a proposal of a newer epoch. The next fourteen drills had one such refusal in all. |

Routes go to every site unless the host is at the anchor, or was chosen by `nearest`. The plan said "or is in its ingress's site", but only the gate knows that, and a release must reach the sites that the route did.
A new home outside the panel copies no hints. A moved UDP flow that lacks one costs a round that is denied, and a lookup.

## What each part gains

| Change | Gain by itself |
|---|---|
| Three copies, where the shard does not choose the host (nearest placement) | The mean wait falls from 162 to 137 ms, and the p99 rises from 192 to 286. Table bytes fall from 680 to 381. |
| Central panels there | The mean is 130 ms, and the p99 is 192 again. |
| Three copies with hosts at the anchor | The median falls from 80 to 9 ms. |
| Moves | A second neighbour's loss 30 s later refuses nobody in the calm. When both are lost at once, 3,465 are refused in the calm of a 9 s drill. |

The gain in CPU is not shown. One pair of runs of the mix through a loss, with 150,000 connections on four shared cores, gave 14.5 core-µs for a connection-second with three copies and 14.4 with six.

## The known gap

It stays open, and is no wider. The rule that narrows it counts the panel's sites, so in a panel of three it acts exactly as in a fabric of three. The `UnawareHolder` scripts pass with three of six.
They also pass if that rule counts all sites, since a connection opens only with a majority of all sites in sight, and the stale homes must hear none of those. Moves add one way in, two voters that are cut off together, which has its own fix and script above.

## The price

In an even split, take a half with one voter of three. In one run a datagram there is a new flow's. In another, its flow opened just before the split with the other two votes, and its route was lost in the cut.
The half sees the same in both, and an error would end a flow that goes on in the second. So the new flow waits. Of 3,000 seeds, 22 met that before the judge knew of it.
