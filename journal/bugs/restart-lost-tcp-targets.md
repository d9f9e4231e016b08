# After a restart, open TCP connections took their port's new target

**Found by** the tester of claims and pods, and in a plainer form by those of clients and of the operator's tools. A release just after a restart, or a restart with a new `backend.target`, sent open connections to the new container. The manual admitted the same for a kill within 200 ms of such a change.

**Cause.** A restart restored only UDP flows, and those that a background listing had found on an earlier target.

**Fix.** Each hold names one of the [server records](../server-records.md), which is written before its first packet is delivered.

**Test.** `test_so_they_do_if_the_target_changes_while_the_agent_is_away` in `tests/kernel/test_next_match.py`.
