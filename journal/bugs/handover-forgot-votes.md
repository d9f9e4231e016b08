# A forwarder's handover forgot votes

**Found by** the model-labelled tester of stored state, with real processes. A forwarder stalled for 150 ms and handed over, and the router moved new UDP flows
between two sites. About 1,000 of 2,000 flows opened on two servers.

**Cause.** The last slice saved the votes, and then the rest of the state. Saving the rest emptied the inbox, whose proposals were granted. The successor never got
those votes, and granted the rival host. TCP's SYNs were open to the same race.

**Fix.** The inbox is emptied before each slice. If a vote has changed all the same when the last slice is done, the handover is called off.

Three slips of the same kind went with it. None could give a second server.

- The copier and the ledger each had their own hooks, and the copier's missed swept and cleared votes. Both now hear of a change in one place.
- The successor *merged* the votes, which weighs a tuple's votes against each other, and so could drop a route. Each is now carried as it is.
- That also lost a UDP vote's age, and the mark of a disputed vote.

**Cost.** The handover's format is 7. It is the old process that loses the votes, so no upgrade from 0.5.0 may go by a handover: the new program refuses at the
greeting, before anything is saved. During a handover, packets wait for the whole inbox at each slice, and not only at the last.

**Tests.** The simulator handed over in one instant, so it could not see this. Its slices can now take time, while datagrams wait.
With the fix taken out, `ASlowHandover.KeepsTheVotesThatItsInboxAskedFor` reports a second server. `CarriedVotes` sends random tables through pages, deposits,
the ledger and the handover, and compares each field.

## The upgrade from 0.5.0

It restarts the agents one by one, and then the forwarders. Each trial ran once, from the real 0.5.0.

| Trial | Result |
|---|---|
| `tests/upgrade/run`, a drill with 12 nodes | All 7,110 connections survived, and none was refused. |
| `test_the_changelogs_upgrade`, with real sockets and BIRD, and a refused handover before each of 16 restarts | All 3,419 players went on. The slowest echo took 0.71 s. |
| 300,600 connections, with [ballots from the future](ballots-from-the-future.md) that 0.5.0 had made | Each forwarder had every vote afterwards. A host died 12 s later, and all 211 of its TCP clients were reset within 2 s. |

Kubernetes was not run. A waiting `agent --supervise` had its agent running 0.13 s after the old one had stopped.

The first two trials were repeated after the agent's table had changed its format, on a machine that was busy with other work. In the drill all 7,111 connections survived, and none was refused.
In three runs with real sockets, each of over 3,300 players went on, and two newcomers were refused in the first. The slowest echoes took 1.50, 1.58 and 0.94 s, and were not traced.
In the last run a new agent took up to 0.6 s to start.
