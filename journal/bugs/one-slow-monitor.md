# One slow monitor hid a death

**Found by** the model-labelled tester of stress. One forwarder of 15 ran for 30 ms in every 100, and a host of its site died. Every reset was late, by up to 14 s.

**Cause.** A node whose timers ran late guessed that it was behind, and counted silence eight times more slowly. One monitor's word clears a node, so it overruled its two healthy siblings.
The same guess made a site's loss late by seconds when all forwarders waited for their cores.

**Fix.**

- The clock now crawls only while the node is starved *and* its fabric socket has dropped a datagram or is read 200 ms late. A node that reads its whole socket knows as much as a healthy one.
- A monitor goes along with a sibling's graver finding, unless it has a word that is recent in real time. That covers the monitor that is really behind, or that pauses again and again.
- A starved monitor that reads its whole socket counts its earlier pauses as silence, once it has listened for 400 ms.
- Reading the code showed the opposite fault: a monitor ignored every kernel's answer that it read just after a pause. One that paused all the time heard none, and took a stalled agent for dead. Such an answer now counts as of its question.

**An earlier attempt** [removed the factor alone](a-flood-through-a-failure.md), and reset 16 live connections in `Starvation.ResetsNobodyThoughSomeNodesWaitMuchLongerThanOthers`. That test passes unchanged.

**Cost.** No message changes. In a fleet that is starved all over, a node that is silent for 200 ms is suspected as it would be in a healthy one.

**Left.** If a site's only monitor is behind, or runs a few times a second, its hosts' verdicts are still late.

**Tests.** `ASlowMonitor.*` tries seven shares of a core, and `StarvedMonitors.ResetADeadSitesClientsInTime` starves every monitor.
