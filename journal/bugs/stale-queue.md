# TCP stayed frozen after its agent had been starved

**Found by** the model-labelled tester of the core, with Linux's own sockets. An agent ran for 3 ms in 300, and connections were still silent 25 s after that had ended.

**Cause.** The agent delivered its 16 MB socket in order while the kernel dropped the fresh packets, so TCP measured round trips of up to 40 s. And a starved agent sends no nudges, so nothing undid the back-off afterwards.

**Fix.** The packet loop marks how much a read leaves in the socket, and so knows how long each later batch has stood. After 1.15 s it drops the tunnel channel's datagrams unopened, in forwarders too.
When a shortage of a second or more ends, the agent nudges both ends, with one error for each doubling that there was time for.

**Tried first.** A batch was judged only as it left the socket, and one run of two still left 2 of 300 connections waiting. A batch now goes on aging until it has been read.
With 1 ms in 300 for a minute, no socket was waiting 5 s after the end.

**Left.** The oldest datagram that reached the server in that run was 3.7 s old, so the socket is not the only wait. A nudge undoes a back-off, but not a long round trip that TCP has measured.

**Cost.** A comparison for each batch, and a system call for each mark while the socket is not empty. The drops count as `socket_drops`. No message changes.

**Tests.** `BacklogTest.*` and `NudgerTest.TheEndOfAShortageUndoesBothEndsWholeBackOff`. They replace an expected failure that handed one old datagram to an agent with no socket, which nothing could tell from a new one.
