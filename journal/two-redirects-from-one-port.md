# One client port at two redirected ports of one server

**The problem.** A host's NAT leads two ports to one UDP socket, and a client asks both from one port. NAT gives the second flow another client port. A wildcard socket's reply has the anycast source, so NAT did not know it, and left that port in it. The second flow got no replies, and the first one's could come from the second port.

| Option | Verdict |
|---|---|
| Note the question under the port that the server sees | Tried for 0.5.1, and dropped. That port was in no hold, so after a restart even a bound server lost replies. |
| Keep the port in the server's record | Not built. NAT draws it at random, so each flow would use up one of its port's few numbers. |
| Keep it for each flow, and leave the flow to NAT until that forgets | Not built. After a flush the second flow may send first, and take the client's own port. Its entry would then claim a bound server's replies to the first flow. |
| **Keep it for each flow, and map that flow ourselves from its second datagram on** | Chosen. The file `flow-ports` is written as `flow-marks` is, and only for such flows. The table's format is unchanged. |

A firewall that drops untracked packets costs such a flow one datagram. The agent then gives it back to NAT, with its port.

**The same kind.**

- NAT keeps two flows apart only if it remembers the first, which it does not after a flush, a rest or a restart of the agent. The server then saw one client for both. So the agent lists the redirected flows by client, and reminds NAT of them before it lets that client's next flow in.
- NAT still leads back some of the second flow's replies. They look like the first flow's with a wrong source, and were changed. The kernel now looks for the second flow's note first. That alone failed once a full map had dropped the note, so it also leaves a reply that NAT has given another redirected port.
- If the server's own port is one of the two, the second flow passed for the answer to a wildcard socket's reply, and met no NAT rule. The agent removes that entry first.

**What is left.**

- NAT gives no second port to a flow that no rule matches. A client that asks a wildcard socket both at its own port and through a redirect is one client to that socket, and replies are matched by their order.
- A reply to a resting second flow could go to the first, if 131,072 other flows push its note out within the two minutes that NAT remembers it. That takes a server whose own port is the second one, or a wildcard one behind a rule that changes only the port. Such flows are few, so the agent now also keeps them in a map that pushes nothing out. It has room for 65,536.
- If `flow-ports` is lost between two agents, the two flows become one to their server, as at every restart of 0.5.1. That is a known issue too. To end both instead would reset such players at the upgrade, whose server may well cope. A failed write is mended within half a second of its cause's end, and holds up a handover, as one of `servers` does.

**Tests.** `tests/kernel/test_redirected_twins.py`. The first 30 cases all fail on 0.5.1. The two for a dropped note failed on the first form of this fix.
