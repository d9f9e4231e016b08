# A test that changed when two silent sites' UDP flows stopped getting errors unasked

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `Decision.Dead`, the row "two sites may be a side of a split" | After 2,455 ms of silence the flow waits one more second. | After an hour of silence it still waits. | The old row pinned [a wrong reset](../bugs/two-sites-cut-off.md). Two new scripts demand that such flows go on after a cut, and end at their next datagram after a death. |
