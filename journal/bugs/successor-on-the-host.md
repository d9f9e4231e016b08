# A UDP server's successor on the host got its players

The review of the known issues listed this. A server with no claim ended, and another listened at its port. That one got the old players even if it had claimed the port first.

**Cause.** A server on the host was known only by its port.

**Fix.** A UDP hold keeps its socket's cookie and user, in three words that were spare. The agent asks `sock_diag` for the port's socket once in each batch of packets. A new socket is another server's if it has another user, if the port was claimed after the flow began, or if the flow's claim has lost its process. A flow goes on while its own socket is open, since several may share a port.

**What stays a restart.** Any other new socket is the configured backend's, and gets the players. That includes a successor that listens before it claims, for the players who send in between.

| Not used | Why |
|---|---|
| The socket's cgroup | A backend in a container gets a new one at each restart. |
| The program's name | An agent in a container cannot see it, and two matches run the same program. |

**Cost.** A socket lookup in the kernel for each UDP datagram to a server on the host, and two system calls for each port in a batch that passes the agent. Neither was timed. It takes the module `udp_diag`. The table's format is unchanged, since older holds have zeros there and learn their socket from their next datagram.

Tests: `tests/kernel/test_successors.py`. They replace an expected failure that demanded an error after a plain restart.

**Regressions.** The tester of this change found three live servers that were taken for successors. Sockets that have listened side by side now count as one server's workers, and a flow that follows its claim to a new target learns its socket afresh. The third stays: players who joined while a claim had lapsed count as older than its renewal, and end if that server then reopens its socket.
