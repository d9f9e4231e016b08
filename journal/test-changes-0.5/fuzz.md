# The fuzz stage

| Old | New | Why it is as strict |
|---|---|---|
| `fuzz.NAME` replayed the saved faults and then searched for 10 s. | It replays the saved faults and the inputs that a search of minutes kept. `scripts/fuzz` searches. | The checks are the same, and the inputs reach more code than 10 s did. It no longer finds anything new by itself: see [the decision](../fuzzing-by-chance.md). |
