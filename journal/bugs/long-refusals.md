# Refusals for 280 s after a death beside lost homes

Found by a model-labelled review of 0.3.0. A rebuild waits for a silent host unless a deposit speaks for it, and homes deposited only for hosts that were silent already.
With three sites, an orderly restart 600 ms before a site's loss was enough. So was an upgrade with one host absent, and `status` said only "no quorum".

- A forwarder that is told to stop deposits its votes for every host. The model already let a deposit stand in for a host that runs. It now also has a deposit that outlasts an empty seat.
- An agent's handover carries its deposits, since their maker may be gone.
- `agent --leave` with an empty table has its host forgotten at once. A host holds a tuple for as long as a packet of it may come, so there is nothing to wait out.
- `status` names the hosts that a rebuild waits for.

The cost: a stop takes up to 2 s longer, and its home grants nothing for up to that long. The site's agents hold its votes until the next holder has caught up, 2 million each at most.

Tests: `OrderlyStop`, `Rebuild.NamesTheHostsThatItWaitsFor`, `Handover.AnAgentKeepsItsDeposits`, and `tests/control/test_rebuilds.py`.

## TCP after 180 s

A rebuild waited until the dead host was forgotten: 120 s to its retirement, and 160 s more. For TCP the two waits guard different things, and can run together.

| Danger | Over when |
|---|---|
| The host still runs, and takes a newer connection's packets | It has stopped, as its retirement shows. |
| A SYN that it let in is resent, and reaches a second server | 160 s after that SYN. A gate now admits nothing once it has been out of touch for 10 s, so that is 180 s after the verdict. |

A home that waits only for such hosts votes on TCP. It is still behind, so it gives no copy, and it drops none of those votes when it does catch up. UDP waits on, since a host that is cut off serves its flows for 90 s.
The model has this as `EARLY=1`, with a mutant for each row. Tests: `LostHomes.TcpOpensAfterThreeMinutesAndNoSooner` and `Openings.AHostThatIsOutOfTouchAdmitsNothing`.

## What is left

- **Forwarders that lose their machines within half a second of the death** (`KnownIssueLostHomes`). Nothing that runs knows which tuples the host had: `MUTANT=SURVIVORS_WILL_DO`.
  A crash of the process is cured by [the ledger](../ledger.md).
- **Crashes as a forwarder registers, with no ledger** (`KnownIssueDeposits`). [Heirs](../heirs.md) cure the later ones.
- **An upgrade that restarts the agents too,** as the one from 0.3.0 does, while a host is absent or was retired in the last 160 s. Deposits live in the agents' memory, and 0.3.0 leaves none as it stops.
  Only the absent host's own table can end the wait early.

## Attempts that failed

| Attempt | Outcome |
|---|---|
| An agent in another site notes each SYN for 145 s, and a rebuild then grants all other SYNs | A prototype opened TCP within 10 s. But it lets a new ISN take the tuple of a host that is only dead, which [reaches a second server](data-at-a-second-server.md): `MUTANT=PASS_DEAD_HOST`. Safe only from the retirement on, it would turn 280 s into 120 s, for one more message and record in every opening. It was not taken, and has no model of its own. |
| A new holder deposits again before its first view | No gain in the simulator, with lives of 50 to 700 ms, or in four drills. Removed. |
| The returning host gives way (on paper) | It does not cure the resent SYN, which alone takes 160 s. And a host that is cut off hears of nothing, so it would have to stop by itself, after seconds in place of 90. That resets live players to spare refusals. |
| Notes that last as long as the hold, for UDP too (on paper) | It is safe, if no round wins before an agent outside the host's site has the note. But then nothing opens while no such agent runs, unless etcd records that the notes are incomplete. It is a further copy of the table, on every opening's path, and does not help the upgrade from 0.3.0. |
