# A container's fragments were lost on a narrower host

The tester of field reports found this, with Docker's MTU of 1,500 on a host with 1,460. Every reply of 3,000 bytes was lost.

**Cause.** The kernel's program left a fragment that was too long to the host. The host then masqueraded it, or its bridge joined the datagram, which went whole to an exit.

**Fix.** Such a fragment goes to the agent, as a whole datagram did. The agent splits either before the gate chooses the reply's way, and a fragment's pieces keep its id and offset.

**Cost.** One comparison for each reply that passes the agent. A reply's fragments are split again on a host that has any device narrower than they are.

Test: `tests/kernel/test_wide_containers.py`.
