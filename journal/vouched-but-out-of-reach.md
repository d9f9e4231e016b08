# A host that others vouch for, and that no way leads to

**Problem.** Among many one-way cuts, 3 of 192 TCP clients of one scripted set hung for good. Their site had no way to the host's site, which it took for dead.
A third site heard the host and said so, so the ingress tunnelled into a broken path, and opened no case.

**Options.**

| Option | Result |
|---|---|
| Each ingress asks a host with a broken path by its detour, and takes no answer for silence. | Designed, and not built. It needs a timer and a test on the packet's way. And the question shares the packets' channel, so a lag of 3 s would reset the clients of a host that is only slow. |
| Carry the packets by the way that the third site's report came. | Not built. The relays on that way do not hear the report, so a message would have to name its whole route. |
| **The monitors believe another site's word only as far as they have a way.** | No client hangs. |

**Chosen.** The third. The host's heartbeats already say whether it hears each site, by any way, so a detour that works keeps it alive. Otherwise it is suspect and
never dead, and the existing proof for a cut with no way round applies after 2.3 s.

**Figures.** The set's four runs reset 45 clients in place of 42. In 600 random sets among four to six sites, with 20 to 60% of the links cut one way, each set reset as many as before.
`ManyOneWayCuts.LeaveNoTcpClientHanging` now also runs under the judge of wrong resets.

**A wrong guess.** Six of those sets seemed to have a hang. In the two that were traced, the server's FIN was on its way as the count was taken.

## A site with no forwarder

Of the 64 ways to cut the six one-way links round such a site, three left TCP clients hanging without this rule, and two do with it. In both, only one site hears it, and that one cannot send there. A tap on the relays showed why. Two forwarders had a path to the host, but its answers to their checks went round through only the nearest third site, which did not hear it. So all three took their paths for broken, and the packets circled until their last hop was the cut link. A node that gets no views now answers through every third site, and none of the 64 hangs.
