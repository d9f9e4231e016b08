# A probe reset clients that waited on a SYN cookie

Found by a model-labelled tester. A server whose backlog is full keeps no socket. A probed client that has written answers with a bare ACK beyond its first byte, which fails the cookie, and the server's kernel resets it.
About 80% of 60 such clients were reset by an agent's restart, or by its pause of 0.7 s.

Until a server has sent more than its SYN-ACK, the gate now takes it to have only a cookie.

| What could fail the cookie | Now |
|---|---|
| The answer to any probe, or to a second SYN-ACK | It gets the number right after the SYN. Its options stay, since the cookie uses the timestamp. |
| Bytes that overtake or outlive the handshake's last ACK | Such an ACK goes before them. |
| The question for a young, far client's window | The window comes from the SYN-ACK. |
| The question after a RST that the client sent while it was connecting | None is asked while that client is being heard. |
| A SYN that its ingress sends again, and that may get a socket with another ISN | It is not passed once it has been answered. |

Dropping those ACKs would have been simpler, but they also find a RST that was lost.

The tester once saw resets with no fault, on a busy machine. That did not come again. A late agent draws both probes and a second SYN, so it was most likely the same.

**Cost.** The host's kernel gets a connection only after its server's first ACK or bytes, so about two more of its packets go through the agent.

**Not the fabric's.** While the backlog is full, a client's own second segment draws that RST too, as it does with no balancer. So may a SYN that two sites have opened, like any that the network repeats.

Tests: `SynCookies.*`, `YoungClientsTest.AServerThatHasSentOnlyItsSynAckIsNotAskedForItsWindow`, and with Linux `test_an_agents_pause_resets_no_client_that_waits_on_a_syn_cookie`, in which 11 of 12 were reset.
