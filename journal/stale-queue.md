# TCP stayed frozen after its agent had been starved

**Found by** the model-labelled tester of the core, with Linux's own sockets. An agent ran for 3 ms in 300, and connections were still silent 25 s after that had ended.

**Cause.** The agent delivered its 16 MB socket in order while the kernel dropped the fresh packets, so TCP measured round trips of up to 40 s. And a starved agent sends no nudges, so nothing undid the back-off afterwards.

**Fix.** The packet loop marks how much a read leaves in the socket, and so knows how long each later batch has stood. After 1.15 s it drops the tunnel channel's datagrams unopened, in forwarders too.
When a shortage of a second or more ends, the agent nudges both ends, with one error for each doubling that there was time for.

**Failed.** The first version judged a batch only as it left the socket. A starved agent takes seconds over one batch of bundles, and still delivered datagrams that were 3.6 s old.

**Cost.** A comparison for each batch, and a system call for each mark while the socket is not empty. The drops count as `socket_drops`. No message changes.

**Tests.** `BacklogTest.*` and `NudgerTest.TheEndOfAShortageUndoesBothEndsWholeBackOff`. They replace an expected failure that handed one old datagram to an agent with no socket, which nothing could tell from a new one.
