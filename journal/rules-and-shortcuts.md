# Rules and shortcuts

**Problem.** Each missed deadline had got a mechanism of its own. Nobody could say which code keeps answers right, which only saves time, or what any of that was worth.

**Decision.** Each of 22 mechanisms that only save time or refusals has one switch, in `fabric/base/shortcuts.h`. Only tests turn one off. With all on, seeds 1 to 260 had the same digest before and after the switches, `f327c1cabacef8e6`.

| Option | Why not |
|---|---|
| Settings for users | 22 more keys, each of which can only make a fabric worse. |
| Switches at compile time | A build for each set, so no run could draw one. |
| Drawing them in every random run | CI would test the real product less. So the runs that draw them are added, from dice of their own, and a seed keeps its plan. |

## No answer rests on one

3,000 seeds each drew a tenth, three tenths, six tenths or all of the switches.

| Finding | Runs | Cause |
|---|--:|---|
| A second server, changed bytes, a doubled datagram, a stray or a hang | 0 | |
| A wrong reset | 6 | Two known issues. Three of the six were run again with every shortcut on, and had the same reset. |
| A late reset under one fault | 3 | A known issue. |
| A refusal in a calm | 1 | Seed 1070 without offers. A forwarder's first question, just after its start, got no answer. That is how a repeated sequence number showed, and the seed passes since that was mended. |
| No recovery in 10 s | 1 | Seed 3263. After 38 s of cuts, a whole site's route stayed a last resort. That fits the known issue of a site whose links were lossy several times. It was not traced further. |

With all off, 88 of 1,200 scripted tests failed. Each was a refusal, a delay, a silent client that was not reset, or a check of the mechanism itself. None was a second server, changed bytes or a wrong reset.

**A wrong guess.** We expected the runs with one fault to miss many deadlines. They missed none but a known issue's, even with every shortcut off. Their clients resend every 100 ms, and their nodes have all the CPU that they want.
So random runs show that the shortcuts are safe to lose, and cannot say what one is worth. Only the four that scripts show a single fault to need excuse a late run: passed openings, the backstop, last tries and the nudge.

## What each gains

Each was turned off alone under the tests that had failed with all off. [The code tour](../docs/internals/code-tour.md#rules-and-shortcuts) has the figures, and CI checks that each of those tests still fails without its shortcut.

Doubled datagrams had no such test, and now have one. Of 300 clients with stock TCP, so many waited over 200 ms in 20 s:

| Loss on every link | With | Without |
|---|--:|--:|
| 1% | 0 | 48 |
| 2% | 4 | 102 |
| 3% | 10 | 136 |

**Three show no gain alone.** Every forwarder restarts at once, and 300 packets come meanwhile, in each of several seeds. So many waited:

| Off | Of 6,000, over 240 ms, on links of 9 to 39 ms | Of 4,200, over 450 ms, on links of 35 to 113 ms |
|---|--:|--:|
| None | 20 | 17 |
| Route waiters | 27 | 22 |
| Fetched routes | 20 | 17 |
| Pushed routes | 25 | 25 |
| Fetched and pushed routes | 135 | 85 |

Fetched and pushed routes each make up for the other, so one of them could go. An earlier trial had credited the whole gain to the push. Route waiters spare about one packet in a thousand, and no test notices.
None was deleted yet: the simulator has no CPU time, and the real drills of a common restart were not run without them.
