# Beside forged SYNs, a silent client whose last ACK was lost was reset late

**Found by** a model-labelled tester of [the fix for forged SYNs' probes](probes-of-forged-syns.md), which had brought it.

**Cause.** A server with SYN cookies never sends its SYN-ACK again, so such a handshake stayed unfinished for good, and the client shared the forged ones' 50 probes a second.

**Fix.** The gate probes a client once as it reports its handshake overdue. A real client's answer ends the handshake, which also gives it the server that it believed it had.
One full round of probes at the host's death would have cost as much, and come just when the real clients need the time.

**Cost.** One more packet to each forged address whose SYN was admitted. If that probe or its answer is lost too, the client still shares the 50.

**Test.** `ForgedFlows.DelayNoResetOfASilentClientWhoseLastAckWasLost`.
