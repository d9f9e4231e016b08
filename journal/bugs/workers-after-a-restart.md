# A restart made strangers of a server's workers

**Found by** a tester of the fix for [overlapping successors](overlapping-successor.md), before its release. If another claim led to a server with `SO_REUSEPORT` workers, the agent's restart shut out all its players.

**Cause.** Which sockets are one server's was kept only in memory.

**Fix.** The file `socket-groups` keeps the groups of several sockets. An agent that finds flows and no such file, as after 0.6.0, takes the sockets beside a flow's own for its workers, once for each port.

**Cost.** In that one case a successor that already listens passes for a worker, as it did in 0.6.0. Refusing would have shut out every such server's players at the upgrade. The packet thread writes the file, about 20 times a second at most.

**Tests.** `test_the_next_agent_tells_a_servers_workers_from_a_successor`, and `OwnListenersTest.InheritAGroupOnlyFromAnAgentWithNoFileAndKeepItUntilAReboot`.
