# When only drained sites are left

**Problem.** In an independent drill two of three sites were drained, etcd went down, and the third died. Nothing got through for 4.5 s, though two sites were well.
`long/drained-last-resort` shows it with etcd up: 995 late connections, 522 late resets and 535 late answers.

| Option | Why not, or why |
|---|---|
| A drain only lowers the route | A prepended route still wins wherever an operator's peers prefer it, so the site would never empty. |
| Announcing whenever no undrained site is in sight | Sites are drained for work on their links. One that is then cut off would draw players into the very outage that the drain was to spare them. |
| **The same, but only with a quorum in sight** | Chosen. The undrained sites are then really dark. That drill has no violation. |

At first such a site announced only a last resort. But an undrained site that is cut off announces the same, so it kept a third of the players, and reset 313 to 364
of 1,500 whom the others could have served. The drained sites now announce their usual route.

**Left.** A drained site that is the only one alive stays withdrawn. With three sites, one drained, one dead and one frozen for 2.5 s, about 620 connections were late.
