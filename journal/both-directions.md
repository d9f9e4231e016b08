# Nodes and sites that cannot hear

**Found by** a model-labelled review of 0.3.0, and for single nodes by a model-labelled tester. A deaf site's or host's players hung for the whole fault, under a healthy status. Forwarders behind a firewall, or with a dropped key, took seats and routes and retired healthy hosts.

**Cause.** Liveness counted only what a monitor hears. Any forwarder that etcd had admitted acted on its own view.

**Fix.** A beat or report says whether its sender hears the receiver's site. One that does not is silence, so a fault in one direction takes the well-tried way of a fault in both. A forwarder [proves itself](../docs/internals/cluster.md#both-directions) before it acts for the fabric. The hosts of a site that is out of touch beat to the other sites, so they outlive its forwarders' links.

**Cost.** A deaf node's verdict comes 200 ms and a round trip later than a dead one's. A host that hears only one site and is heard only by others is taken for dead, though relays could serve it.

**Failed attempts.** Random one-way faults in the simulator showed each of these.

- One flag for "I hear some other site": a host that hears one site and is heard by another stayed alive, with no way to it.
- Believing a deaf host at every monitor that it turned to: each began a new grace.
- Finding ways round by the two-way contact: each end then waited for the other. They now go by what is heard directly.
- No steward without a host in hearing: once all hosts had died, none was retired.

**A regression,** found by a model-labelled tester. At first every forwarder with no seats had to hear half of the hosts. With most hosts dead, a restarted one never got its seats back, and a rolling restart ended all new connections. Now the demand falls only on one whose number has no seats and that hears no seated forwarder. If most hosts and every seated forwarder are dead, forwarders with new numbers still look shut out, and wait until those hosts are retired by hand. Tests: `OneWay.Forwarders...WhileMostHostsAreDead...` and `...RestartedSince`.

**No way and no verdict.** Three or more links that are cut one way can leave two sites each with a quorum in sight, and a way between them only through two more. After 2.3 s of that, a client's stay ends it as in a split. That is late: `KnownIssueDeadlines.ClientsWithNoWayRound...`.

**Left.** A node that is deaf to its own site and unheard by all others at once leaves some players hanging: `KnownIssueWays`. So did 9 of 300 random sets of one-way cuts, each of eight or more links. Those were not traced.

**Tests.** `OneWay`. All but those of a short cut and of dead hosts' retirement guard a fault that was seen.
