# Random runs with exits in only some sites

**The gap.** The checks knew no host without an exit, so random runs had exits in every site or in none. A tenth now draw a subset.

**The rules.** A host has no exit while no exit site has a running forwarder and a way to it, or while a new lag holds its replies up. That time counts as its connections' outage, for UDP too, so a second of it allows a reset.
It is allowed on top of a delay, and it is no calm. Outside splits, a timed run's connection must be reset within 2 s of it.

**Found,** in 580 runs that all had a subset:

| Finding | State |
|---|---|
| With no majority in sight, a host does not count the loss of its exits, and its own side's TCP clients hang until the split ends. A SYN that a host admits with no exit is refused late, by 14 to 773 ms. | Open: `KnownIssueHangs.AHostWhoseExitsAreAcrossAnEvenSplitResetsItsTcpClients`. Giving `replies.tick` `peers.hears_anybody()` in place of `quorum_in_sight()` ended the hang. It was not kept: it resets players on a side with no majority, and was not run against the tests of splits and stalls. |
| In one `race` run a host reset its clients 1.4 s after its site's only forwarder paused. The other exit site's forwarders had all just restarted, and 30% of tunnelled datagrams straggled. The client had been resending for over a second. | Not traced to its cause. The check still calls it wrong. |

Seed 51002540 of an earlier build had left a route as a last resort. It passes in every kind, both at the commit that first drew exits and just before this change, so it is untraced.
