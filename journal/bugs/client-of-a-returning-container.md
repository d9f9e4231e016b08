# A client that came as its container returned was reset

**Found by** CI, in which `test_a_tcp_client_that_only_listens_is_reset_in_time` failed once. Clients that connected just after a published container's link came back were reset in 14 of 21 tries.

**Cause.** The host's NAT led the SYN to the container, which answered. But the agent took it for silent until its next question, up to 150 ms later, and reset the connection at the handshake's last ACK.

**Fix.** A connection that is newer than its server's verdict gets a second, and is reset only if that server is still silent. The SYN's answer does not lift the verdict, since it may be a successor's.

**Cost.** That ACK is still dropped, so a server that speaks first does so 1 s late.

**Test.** `test_a_tcp_client_that_comes_as_its_container_returns_is_served`.
