# The shut window harmed other TCPs, and was opened wrongly

Found by two model-labelled testers, one with real sockets and one with other systems.

| It showed as | Cause |
|---|---|
| All 200 gVisor clients were 1.5 to 2.5 s late. | Only Linux resends into a shut window. The one test of the client was for SACK. |
| A client that follows RFC 7323 kept a shut window. | The server's own packet shut it, and a segment with no timestamp was to open it. |
| Uploads overran their servers, and waited for 7 s. | It was opened to the SYN-ACK's size, since the kernel had passed the later replies unseen. |

**Fix.** The agent tells the client's TCP by its SYN, and only Linux's is guarded or asked as a canary. gVisor copies Linux's options, so it is told by its window.
A TCP that is known to be another gets no nudge either: none undoes its back-off for one, and gVisor keeps the error for its program. One whose SYN shows nothing is still nudged.
The drill's own SYN had Windows's order, and the simulator's had no options, so both now have Linux's.

A window is shut in the server's own ACK, which the agent asks for, and opened by a copy of the server's latest. If the server does not answer, nothing is shut, so nothing needs opening.
Asking for the opening as well would not do, since Linux answers one question in 500 ms.

**Cost.** One more packet to the server for each shutting, and its answer. A Linux client behind a proxy that rewrites its options gets no aid.

**Tests.** `FarEnds.BearCanariesAndShutWindows`, `FarEnds.BearARestartWhileTheirWindowsAreShut`, `FarEnds.BearNudges` and `StackOf.*`.
