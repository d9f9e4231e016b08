# Nearest placement gave one address two hosts

**Found by** the tester of placement, with no fault. An address opened TCP and UDP together. At a site with two equally near neighbours, 16 and 18 of 10,000 addresses got two hosts, and at two entry sites all did.

**Cause.** First flows agreed only because they hashed the same address. Nearest placement also goes by the entry site and by measured round trips.

**Fix.** The address's home makes the choice and keeps it for 5 s. With nearest placement, one home of the address decides among the sites (`Settle`). The choices have a bounded table of their own, so that forged SYNs cannot crowd out real residents.

**Cost.** With both settings, an address's first connection waits for up to one more round trip between sites, 217 ms at most. If its arbiter has just died, a first SYN is left for its repeat. A forwarder of 0.5.0 skips `Settle`, which costs that same wait during an upgrade.

**Set aside.** Hysteresis in the order of sites would only make the first case rarer. Asking the arbiter beside the round saves the wait, but the loser's votes would block its tuple for 2 s.

**Left.** Entry sites that are far from the arbiter, or cut off from it, still choose alone.

**Tests.** `NearestWithAffinity.*`. The first was an expected failure.
