# Late resets that are left

Listed by a model-labelled review of 0.3.0. Each has a test that is expected to fail. No cure was kept for any.

| Case | Why it stays |
|---|---|
| Two of three sites die, and their silent clients hear nothing until they send. | The last site cannot tell that from its own isolation. It could probe TCP clients all the same, but every isolation would then send the other sites a probe's answer for each connection of the fabric, and a short cut between all sites would reset the silent ones. A UDP error needs a packet to answer. |
| One of three sites dies when another has no forwarder. A model-labelled tester's drill had resets, and refusals of new UDP flows, after up to 3.2 s. | No majority is left for a verdict. The hosts of the site with no forwarder could complete one. But a site that is only cut off keeps its players then, and its UDP flows would be ended: `Twins.OfASitesDeathBesideOneWithNoForwarder`. That was not built. |
| A host dies, and every forwarder restarts before its verdict. | The new monitors must watch its silence for themselves. |
| An IPv6 UDP client slows fourfold in a split. | Its packets have no ids, so the pause looks like [an absence](seen-stays.md). |

A client's ingress and one of its homes may also both reset it, so `reset_connections` summed over the nodes is 13 to 19% high after a host's death. Counting once would take a message for each reset.

## What was tried

`Twins.*` play a death and its twin, and compare what the forwarders that could act suspect, bury and receive at every beat until the reset is due.
The promises would allow a reset in both twins. So these deadlines are missed by choice: a live connection is worth more than a prompt reset.

| Case | Built, and not kept | It met the deadline | But |
|---|---|---|---|
| Two of three sites die | An isolated site doubts the others, and so probes their clients. | Yes | When all three sites were cut off from each other for 2 s, it reset all 42 silent clients, who otherwise go on: `Twins.OfTwoSitesDeathOutOfThree`. |
| A second fault hides a death | A doubt becomes a verdict after 1.3 s, or 1.55 s. | In three of the test's four scripts, or two | Both made wrong resets in `FalseDeaths`. The first was also run on `Twins.OfADeathThatItsSitesDeathHides`, and reset its clients. |
| Every forwarder restarts before the verdict | A new monitor buries a host that it has never heard after 1,000 ms, or 750 ms. | Only with 750 ms | That made a wrong reset in `FalseDeaths.ANewMonitorDoesNotInheritADoubt`. |

The last case has no twin yet. Three were tried, in which the host stalls as the forwarders crash. In each the agents could tell the runs apart, since they held deposits only for the dead host.
A cure could begin there: the new monitors would count from the deposit, if they knew that no forwarder had heard the host since.

A twin of the second in which the reset breaks a promise was tried too. It needs a forwarder that serves the woken host before the cut, and that one tells the other sites.
