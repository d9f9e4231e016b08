# TCP players hung behind a source check that no probe finds

**Found by** reading the probes, which are UDP and of one family.

**Cause.** The server had answered, so the agent took the SYN for dealt with.

**Fix.** If a client repeats an answered SYN, and 375 ms later has still not finished its handshake, the agent refuses it by way of its ingress. That holds only at an address where no handshake has ended for a minute. The server is not told, and an open client ignores that RST, so a client that has heard an answer after all goes on.

**Cost.** On an idle host, a client that loses every SYN-ACK of its first 1.4 s is refused, where it might have connected after 2 s.

**Left.** The host stays open, and UDP players hang. Forged SYNs give the same evidence, so it must not close a host or end anybody else's flow. A UDP client shows nothing by itself, and a probe has no witness: no forwarder listens in the other family. For a minute after a new check begins, TCP players hang too.

**Test.** `test_a_tcp_client_is_refused_behind_a_check_that_no_probe_finds`.
