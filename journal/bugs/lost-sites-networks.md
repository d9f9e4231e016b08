# In a flood, a lost site's players counted as strangers

**Found by** the tester of the core.

**How it showed.** In a SYN flood, only 43 to 57% of new players from a lost site's networks got in at their first try.

**Cause.** Only the sieve read the networks that other sites know. Admission did not, and nobody asked for them until the sieve began to shed.

**Fix.** They count as familiar, and a forwarder asks for them as soon as it defers SYNs.

**Failed attempts.** Counting them as familiar changed nothing by itself, since that flood was never shed.

**Cost.** A flood that forges another site's networks now passes for familiar here too.

**Tests.** `Flood.LetsInTheNeighbourOfAnotherSitesClientAtItsFirstSyn`.
