# The fabric's own repeats used up a player's rate

**Found by** a tester of the core.

**How it showed.** With `new_flows_per_second = 2`, an agent stalled for 0.7 s. Up to 24 of 200 addresses, each with one connection, were refused as `limited`.

**Cause.** The gate took the token before it looked for a place. It drops an `Admit` that may have waited through a pause, so each of the ingress's repeats took another.

**Fix.** The gate only looks at the bucket at first, and takes the token when it admits the packet. It costs nothing.

**Test.** `Limits.TheFabricsOwnRepeatsUseUpNobodysRate`.
