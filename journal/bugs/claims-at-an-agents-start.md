# Claims in the first moments of an agent

Both were found by model-labelled testers.

**How it showed.** For a few milliseconds after a handover, a claimed port's new connections went to another backend of the host. And a release that came as the agent started got 200, but the claim stayed.

**Cause.** The agent served players, and requests, before another thread had read `claims.json`. The second fault came with the first cure for [starved renewals](lost-claims.md).

**Fix.** The packet thread reads the file before it first serves. Requests wait until the book has been read.

A tester also had renewals confirmed for good by a file whose claim a restored member had swallowed, and found that `agent --leave` forgot a host but not its claims.
The book now checks its stored claims against etcd, and `--leave` releases them.

**Cost.** One read of a small file in a start or a handover.

**Test.** `test_a_claim_picks_its_backend_throughout_a_handover` and `test_a_release_that_comes_as_the_agent_starts_is_carried_out` in `tests/control/test_claims.py`.

A later tester found that with one member of etcd in reach, the check of its cluster made a first burst of claims fail. The book now makes that check as it starts
(`test_the_first_claims_pass_with_one_member_in_reach`).
