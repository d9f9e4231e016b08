# Refusals for 280 s after a death beside lost homes

Found by a model-labelled review of 0.3.0. A rebuild waits for a silent host unless a deposit speaks for it, and homes deposited only for hosts that were silent already.
With three sites, an orderly restart 600 ms before a site's loss was enough. So was an upgrade with one host absent, and `status` said only "no quorum".

- A forwarder that is told to stop deposits its votes for every host. The model already let a deposit stand in for a host that runs. It now also has a deposit that outlasts an empty seat.
- An agent's handover carries its deposits, since their maker may be gone.
- `agent --leave` with an empty table has its host forgotten at once. A host holds a tuple for as long as a packet of it may come, so there is nothing to wait out.
- `status` names the hosts that a rebuild waits for.

The cost: a stop takes up to 2 s longer, and its home grants nothing for up to that long. The site's agents hold its votes until the next holder has caught up, 2 million each at most.

Tests: `OrderlyStop`, `Rebuild.NamesTheHostsThatItWaitsFor`, `Handover.AnAgentKeepsItsDeposits`, and `tests/control/test_rebuilds.py`.

## What is left

- **Crashes within half a second of the death** (`KnownIssueLostHomes`). Nothing that runs knows which tuples the host had: `MUTANT=SURVIVORS_WILL_DO`.
  That is forced only while votes are written to forwarders' memory alone.
- **Crashes in quick succession** (`KnownIssueDeposits`). A holder that is seated and crashes before it has deposited again breaks the chain.
  A process could promise its site's agents, before it is seated, to keep its predecessor's deposits. That was not built.
- **An upgrade that restarts the agents too,** as the one from 0.3.0 does, while a host is absent or was retired in the last 160 s. Deposits live in the agents' memory, and 0.3.0 leaves none as it stops.
  Only the absent host's own table can end the wait early.

## Attempts that failed

| Attempt | Outcome |
|---|---|
| An agent in another site notes each SYN for 145 s, and a rebuild then grants all other SYNs | A prototype opened TCP within 10 s. But it lets a new ISN take the tuple of a host that is only dead, which [reaches a second server](data-at-a-second-server.md): `MUTANT=PASS_DEAD_HOST`. Safe only from the retirement on, it would turn 280 s into 120 s, for one more message and record in every opening. It was not taken, and has no model of its own. |
| A new holder deposits again before its first view | No gain in the simulator, with lives of 50 to 700 ms, or in four drills. Removed. |
