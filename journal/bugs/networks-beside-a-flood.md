# Forwarders beside a UDP flood, or restarted in it, took players for strangers

**Found by** the tester of the core.

**How it showed.** One forwarder's flood used up the gates' places. After a site's loss, an unflooded forwarder refused 50 to 90 of that site's 290 new players.
And a forwarder that restarted in a flood turned away 6 to 10 of its own site's 90.

**Cause.** The gates' places are shared, but only a flooded forwarder asked for others' networks. It never asked its siblings, and nobody kept a lone forwarder's.

**Fix.** Any shortage of places, at the ingress or at a gate, starts the exchange. It includes the own site, and the asker sends its own networks too.
For its first period a forwarder is also told what its peers have learnt from others. Later it is not, or no network would ever age.
Other forwarders' UDP networks now have a set of their own, so they no longer count for TCP. The tester's scripts now serve 291 of 291 and 89 of 89.

A first version gave `Networks` a new field, which a running 0.5.0 would have misread. Both messages now keep their layout.

**Not built.** A file in `state_dir`: the peers' copies also outlive a lost machine, and need no format.

**Cost.** Up to 48 kB each way for each site every 2 s, while places are short.

**Left.** A site that dies before it or its heir has felt any shortage leaves only the networks of its moved players. If all forwarders restart together, all is forgotten.

**Tests.** `FloodOfSmallHosts.OfUdpAtOneForwarderLetsALostSitesPlayersInAtAnother` and `OfUdpLetsASitesPlayersInAfterItsOnlyForwardersRestart`.
