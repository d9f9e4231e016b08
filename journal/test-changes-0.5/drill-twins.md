# The drills' deadlines, judged in virtual time

**Old tests.** `drill.NAME` ran each of the 46 scenario files as processes, and demanded status 0 with `--allow-known-issues --allow-excused`.

**Why they were wrong.** One late connection among thousands failed a run, and so did a stall of the machine, which makes it void. The scheduler decides both.

**New tests.** No scenario file, verdict or exit status has changed.

- `twin.NAME` (tests/twin) runs the same file and seed in virtual time. The players, router, game servers, checker and report are the drill's own code, and it passes on the same condition as the old test.
- `drill.NAME` still runs the processes, and tests/drill/real_time.py reads the report. test_real_time.py tests that reading.
- `strict.NAME` is the old test, outside CI: `ctest --test-dir build -C strict -L strict`.

In this table S is the longest time for which a core, or the lab's own workers, stalled during the run.

| In real time | Limit |
|---|---|
| Broken, misrouted, doubled, stray, hung for good, never answered, or a crash | None, as before |
| Every floor, and the ceilings on resets, lost young connections, moves, shares and unfinished events | As before |
| Late bytes, resets and answers | 1% of the attempts, and 1% more for each 5 ms of S |
| The longest wait of a kind that had a miss, and the ceilings on `added_delay_ms`, `reset_ms` and `catch_up_ms` | 4 s, plus twice S and twice the scenario's longest split |
| Refusals beyond the stated ceiling | 1% of the attempts, and 1% more for each 20 ms of S |
| Other ceilings on times | As stated, plus twice S |
| A void run | It is judged by the rows above if S is 50 ms or more, and fails otherwise |

The small drills inside `drill.command`, `drill.spread` and `package` changed in the same way. The twin must give the verdict that the test used to demand. The real run must pass the table, and exit with the status that belongs to its own verdict.

`independent.drills` runs its two plans in both ways (tests/independent/twins.py). Both judges read the twin's history as strictly as they read the real one before. In the real run, the table takes the place of the independent judge's promises of delay, reset, partition, answer and refusal. Its other promises, its comparison with the report and its forgeries stay.

**What is less strict.** A twin has the real engine, but a model of etcd and of src/node. A fault in those parts that makes a few players slightly late, or refuses a few, now fails only `strict.NAME`. The same holds for the code that spreads a drill over machines, which has no strict form. In particular:

- A twin's handover takes no time, so `rolling-restart`'s 50 ms is still judged in real time, with twice S added.
- A twin's processes start within 10 ms, no wall clock steps, and etcd's members keep no disk.
- A path cut for one 4-tuple cuts the whole path, which is harder.

The margins count all attempts, not only those that a fault touched. So after one stall of 50 ms every moved player may be 3 s late in most real runs, and after 150 ms in nearly all. A void run can pass.
