# A drained backend, an early `/ready` and a late release

All three were found by a model-labelled reading of the code. The fixes cost nothing.

| What happened | Fix | Test |
|---|---|---|
| When a host's last open backend closed, flows that had already been voted for went to the last in its list, even one that was drained long before. | They go to the one that closed last. | `Backends.WhatWasVotedForAsAHostClosedGoesToTheLastThatWasOpen` |
| A new agent was ready as soon as a monitor answered, though its gate waits for a quorum of sites. | It is ready once the gate is open. | `test_a_new_agent_is_not_ready_until_its_gate_opens` |
| The release of an ended process also ended its owner's next claim, if that named no process. | A release that names a process is refused for a claim that names none. | `test_a_processs_late_release_spares_a_claim_that_names_none` |
