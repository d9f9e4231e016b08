# A drill with an excused miss is not held

A drill behind a router of 900 ms said `held` and exited with 0, though players had been late. The misses were excused, since a perfect fabric would have had them too. But a script that asks whether the promises held got a false yes.

| Option | Finding |
|---|---|
| Call it `broken` | It blames the fabric for the router, and CI would fail whenever an emulated link loses the wrong packets by chance. |
| Exit with 0 if the scenario has a bound on `excused` | Scenarios already have such bounds for other reasons, so the false yes would stay for them. |
| **A verdict and a status of its own** | Chosen. The verdict is `excused`, and the status is 4. |

A scenario that is meant to end so expects `excused = { min = 1 }`. `--allow-excused` turns 4 into 0 for callers that judge the fabric alone. CI and the benchmarks use it, and so accept exactly the runs that they accepted before.
