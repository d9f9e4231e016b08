# Starved nodes that were never heard

**Found by** a model-labelled review of 0.3.0.

| Seen | Cause | Fix |
|---|---|---|
| Forwarders that ran 50 ms in 300 sent no reports, and after 90 s every host reset every connection. | After a pause a monitor read its backlog for 10 ms of the awake clock. That crawls when starved, and each pause began the wait again. | The wait is in real time, and is not renewed. So are the timers' turn among packets, and an agent's turn to other sites' monitors. |
| An agent that ran every 0.5 s was declared dead. | Its beat left once a pass, and a pass spanned several waits for the core. | A late beat leaves between batches. The systemd units give the nodes weight beside the game servers, and no swap. |

**Left.** An agent that takes over 1,150 ms for one batch is still declared dead. Its players' packets wait as long, so that is an outage like any other.

**Tests.** `Starvation.StutteringMonitorsFenceNoHost` fails on 0.3.0. `ManyHosts.AnAgentThatOnlyGetsThroughOneBatchAtATimeLives` covers the agent, but not the packet loop's call. `test_a_node_runs_ahead_of_the_game_servers` covers the units.

**Cost.** A starved monitor may report before it has read its whole backlog, and the nodes take CPU ahead of game servers when both want it.
