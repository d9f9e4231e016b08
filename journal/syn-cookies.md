# A probe reset clients that waited on a SYN cookie

Found by a model-labelled tester. A server whose backlog is full keeps no socket. A probed client that has written answers with a bare ACK beyond its first byte, which fails the cookie, and the server's kernel resets it.
About 80% of 60 such clients were reset by an agent's restart, or by its pause of 0.7 s.

A restarted agent no longer probes a client whose first bytes are unacknowledged. Its resends find a lost RST anyway, so that costs nothing. Test: `SynCookies.ARestartedAgentDrawsNoAckFromAClientThatWaits`.

The homes still probe a silent host's clients, and bytes that only the kernel saw are unknown to the next agent: `KnownIssueSynCookies`. The gate could drop such an ACK while the server has acknowledged nothing. That was not built.
