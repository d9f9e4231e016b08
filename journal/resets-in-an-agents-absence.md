# A server's RST was lost in its agent's restart

**Found by** a model-labelled tester: none of 20 clients that only listened was told in 330 s.

**Cause.** A RST always goes to the agent, and TCP never resends one. The next agent asked only the servers of connections that had been in the kernel.
Its question had the table's old number, so the host's RST had that too. The client ignored it, but the hold took it for the end.

**Fix.** An agent that starts without a handover asks the server of every open connection, or probes the client of one that has carried no byte.
If such a question draws a RST whose number may be old, it probes the client, whose answer draws an exact one.

**Cost.** One more bare ACK each way for each connection after a restart, at 10,000 a second. The probe is sent once.

**Tests.** `test_a_servers_reset_outlasts_its_agents_restart`, `Handover.OnlyAnAgentThatWasAwayAsksWhetherItsServersStillHaveTheirSockets`.
