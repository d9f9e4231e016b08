# The trial of limits refused its own ordinary players

**Found by** [the last check of 0.5.0](../reviews-0.5/release.md).

**Cause.** The trial's, and not the product's. All of its IPv6 players have one address, so `flows_per_address` rightly held them to 40 flows a host.

**Fix.** In this trial the ordinary players use IPv4, where they have 190 addresses. So it does not show that limits spare other IPv6 networks.

**Runs.** With `--only limits --seed 2 --players 1200` and the same program, 269 ordinary players were refused before, and none after; every other check held both times.
A run of 3,000 players on three busy cores was starved, and showed nothing.
