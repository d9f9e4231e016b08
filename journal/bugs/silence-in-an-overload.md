# An overloaded agent took its own losses for a firewall

**The problem.** A drill that overloaded its hosts, with no fault, reset 586 live connections with the cause `unanswered`.
The agent resets a connection whose server answers none of its questions for a second, because a firewall looks like that. But the answers come through the agent's own queue, and an overloaded agent drops them.

**Reproduced** on four cores, with 0.4.0: three hosts and 18,000 connections, while one agent was stopped for 12 ms after each 0.05 ms of running. It dropped 11,938 of its servers' packets, and reset one connection.
Three runs with other rates or only busy servers reset none, and nor did overloading the whole drill, which starves the load tools first. So the tests use virtual time: `OverloadedAgentTest`.

## The options

| Option | Verdict |
|---|---|
| Wait longer, or ask more often | No. A queue that is full drops for as long as the overload lasts, and each question is more load. |
| Count the sockets' drops | Not enough. Nobody is told when a TUN device's queue overflows, and an answer may only be waiting. |
| Send a control question to a closed port | No. A firewall that drops everything drops that too. |
| Reset only on the kernel's report of a drop | No. That report needs tracepoints that some kernels lack, and does not cover a server that has lost its link. |
| **Forget every suspicion at any sign of overload** | Chosen. The signs are a drop at the fabric's socket, and queues that have not been empty for 200 ms. Starvation was tried as a third, and changed no test. |

The first guess was to use the age of the oldest packet as the sign. A TUN device that overflows all the time still shows ages of under 200 ms, so the time since the queues were last empty is used.

A link of the kind `udp` ends in another process's socket, whose drops the agent can never see. On such a link the rule is now off. Its servers have no firewall of the host's in front of them anyway.

**Afterwards** the same drill reset nobody in two runs. Both were void, since the machine was shared. In the busier one 92 connections were still stalled at its end, most likely in TCP's back-off, which was not traced.

**Cost.** Behind a firewall, an overloaded agent's clients wait until it keeps up again and either end resends.

## The other rules that act on silence

| Rule | Same flaw? | What was done |
|---|---|---|
| A client that answers none of 12 keepalives is reset. | Yes. Each keepalive passes the agent's queues twice. | Keepalives go on until the last 60 s were free of overload. |
| A SYN and its next try have drawn nothing, so the client is refused. | No wrong answer. The client has seen no SYN-ACK, and is owed an answer within 2 s. | Nothing |
| A UDP flow whose datagrams the host drops gets an error. | No. It rests on the kernel's report of each drop. | Nothing |
| A UDP hold ends after 300 s with no packet either way. | Only if every packet of five minutes is lost, which the network can do as well. | Nothing |
| A silent agent is dead. | Yes. | [The kernel's echo](../kernel-echo.md) |
| An agent that hears nothing of its own site counts as silent. | Only if it loses all 69 views and every other local datagram of 1.15 s, on a clock that slows while it is starved. | Nothing |
| The backstop refuses a client whose ingress has gone silent. | No. Its RST names the SYN's number, which an open connection ignores. | Nothing |
| A forwarder takes a site for cut off or dead. | No. That takes the word of a majority, or a stay that is counted on the clock that stops in a pause. | Nothing |
