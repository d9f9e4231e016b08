# A backup that had the witness too was trusted

Found by the model-labelled tester of wrong answers. A `tar` of `state_dir` and of the agent's file in `/dev/shm` was restored. All UDP players who had come since, and had paused, reached a second server with no error.

**Cause.** The agent compared its last heartbeat with the monitors' only if it had no witness. And it believed any witness that agreed with the table.

**Fix.** There are two, and either cures the case that was found.

- Every start with a kept table now asks the monitors. An agent with a witness serves its holds at once, so a restart takes no longer. But until a monitor has answered, it frees no vote, lists nothing for a rebuild, and admits no UDP flow that had a vote before. That has no time-out: without a monitor that is in touch there is no quorum to wait for it.
- `owner.json` records the witness's time of change (`ctime`), which no restore can set. A witness with another time counts as missing. This covers a restore during which every forwarder restarts too.

We did not put that time in the witness itself, since 0.5.0 ignores a witness of another size. Nor did we make every start wait for the monitors, which would have added 50 to 200 ms to each restart.

**Cost.** `owner.json` has one more key, which 0.5.0 ignores. A backup made under 0.5.0 lacks it, so only the other nodes can expose that one.

**Tests.** `AnOlderCopy.IsGivenUpWhateverItsWitnessSays`, `test_a_backup_that_has_the_witness_too_starts_afresh` and `test_only_a_witness_that_was_never_restored_frees_a_table_from_doubt`. Every restart in the simulator now takes this check too.
