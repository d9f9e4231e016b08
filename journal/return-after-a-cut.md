# A site waits before it takes its players back

**The problem.** A tenth of Kestrel with a cut of 5 s, in slow motion, refused 83,909 new players *after* the cut had ended. The site took its routes back 0.2 s after
the end. Its forwarders then had to copy every shard anew, and to look up all returning players at once. Those that had opened during the cut were unknown to their homes,
so their lookups left the site. The forwarders stayed full for 4.5 s, admitted almost nobody, and shed up to 250,000 proposals a second. Being behind, they also copied at a
sixteenth of the pace. Meanwhile the other sites, which had served those players well, had a quarter of their cores to spare.

| Option | Verdict |
|---|---|
| Each forwarder returns when its own copy is done | Rejected without a trial. The router gives all of a site's players to the first that returns, which is fifty times its share in the whole fleet. |
| The site returns when all its copies are done | It is the exact rule, but needs a new field in the reports and views, and a bound for a sibling that never finishes. Not built. |
| A fixed wait after any cut above some length | Rejected without a trial. Siblings near that length would disagree by the whole wait. |
| Copy only the votes that were missed | It would remove most of the work. Votes have no time or order by which to choose them. Not built. |
| **Wait for as long as the cut went beyond 1 s, and 3 s at most** | Kept. The wait has no step, so siblings return together, and short cuts cost nothing. |

Only a forwarder that has lowered its route waits, and not one that has never been in touch. So a start, a new site and a site that keeps its players are as before.

| One run each, in slow motion | Before | After |
|---|--:|--:|
| Refused after the cut | 83,909 | 0 |
| The busiest forwarder in the four seconds after it, cores | 0.92 to 1.03 | 0.70 to 0.73 |
| Lookups that left their site in those seconds | 92,000 | 450 |
| Late, in the whole run | 2,076 | 1,443 |

The machine was about a tenth slower in the first run. The second ended its timed part 0.8 s after the players had begun to return, and nobody was refused by then.
The cost is up to 3 s more on the longer way for that site's players. The copy of 600,000 votes on each forwarder took about 3 s, so a much larger table will still be unfinished.
