# A model-labelled review: no UDP error on a guess, and ties

It covers [no-guess-in-a-split.md](../no-guess-in-a-split.md), its [changed tests](../test-changes-0.5/split.md), and the round that follows a rival. Its model did not write those changes.

## The changed tests

Read as diffs: the judges in `lab/rules`, `lab/check`, `lab/sim` and `tests/independent`, the five drills, the campaigns' bounds, and the tests in `attempts_test.cc`, `no_majority_test.cc`, `one_way_test.cc` and `waiting_flows_test.cc`.
The other changed tests were only checked by name against the list of changes.

**Verdict.** Those that were read are as strict about the new rule. A UDP flow that was owed an error must now go on, TCP is judged as before, and no drill's load or fault has changed. Two places are looser:

- A late TCP reset after a pause with reading has a known issue's label. The list says so, and the run is still broken.
- The judges allow a UDP error wherever most sites have lost the host. They do not ask that those sites could hear each other, so they passed the wrong reset below. Its own test now guards it, and the campaigns still would not.

## Attempts to break it

These were scripts in the simulator, with random shapes, links of 2 to 130 ms, clients with and without marks, and gaps of 20 ms to 5 s.

| Attempt | Runs | Result |
|---|--:|---|
| Splits in two or three parts with no majority, wandering clients, newcomers, and a restart or handover | 1,050 | **16 runs reset an established UDP flow**, all as a three-way split ended. A site heard a near third site before the host's own, and their old opinions made a verdict. |
| The same after its fix, with fresh seeds | 1,000 | No reset. In two runs with a forwarder's crash, two flows that send every 1.5 s took over a second to go on. |
| An isolation of 0.9 to 1.45 s, with ports reused in it | 150 | No reset |
| A site's loss, with routers of up to 1 s | 150 | Every error within 1,833 ms, and no other flow ended |
| TCP clients that visit the far side of a split five times | 150 | No reset |
| Even splits of 25 and 80 s, with silent flows | 4 | All go on |
| New UDP flows that move in their first 200 ms, mostly beside a dark site | 450 | None of 7,200 refused |
| The two outside drills, of reused ports in an isolation and of sparse flows after a site's loss | 2 | No violation. The first has 85 excused misses. |

**Left.** In over 40% of the splits, some new flows that had waited were refused within half a second of the repair, where they could have opened. A refusal is an answer, so no promise is broken.

**Not run.** Real sockets in a split, the drill `partition`, a stack that answers no probe, the startup forwarder's change, and the model.
