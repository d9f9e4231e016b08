# A restart lost a connection's mark

The review of the known issues listed this. Netfilter tracks a container's TCP connection only through its handshake, so its `ct mark` was known only to a kernel map that went with the agent. Its replies then took the usual route.

**Fix.** At the handshake's end, the agent appends the mark and its way out to the new file `flow-marks` in `state_dir`. The next agent gives them back to the kernel with the flow's first packet.

**Cost.** One write for each marked connection, on hosts that route by marks.

Test: `test_a_connections_mark_outlives_a_restart`.
