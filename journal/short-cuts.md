# A cut-off site that serves its own players

**Problem.** With nearest placement, a cut of 2 s made a site lower its route. Its players moved to sites that could not reach their servers, and all were reset. Had the site done nothing, none would have noticed.

| Option | Why, or why not |
|---|---|
| Never lower the route with nearest placement | A site with no hosts of its own would strand everybody, and a long cut would refuse newcomers for as long as it lasted. |
| Wait a fixed time first | It is wrong on both sides: players with far servers are reset at 1.15 s, and a cut that is a second longer still resets everybody. |
| **Count the players on each side** | Chosen. It costs one sample of 1,000 cached routes when the trouble begins, and nothing in a calm. |

A refused newcomer counts like a player who would be saved, so a busy site gives up sooner than a quiet one.

**A wrong guess.** At first, UDP flows with a server in the site counted as kept. The simulator showed that they are not: the other sites cannot tell the cut from a loss of power, and end them at 1.5 s. In a cut they now count for lowering the route.
Where TCP players are the majority, the UDP flows beside them still get that error while their path works. Before, they were moved and then got it.

**Result.** `scenarios/nearest-blip.toml` resets none of 1,200 connections. Tests: `ShortCuts.*`.

**Left.** Connections that have been silent for 15 s are not counted. Services that are placed anywhere, or by claims, lower the route as before.
