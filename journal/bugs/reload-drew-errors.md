# A firewall's reload gave UDP players an error

**Found by** the tester of the late repairs.

**Cause.** Without its rule, a published port's datagram comes to the host's own sockets. The kernel's program kept it from them, and Linux answered that the port was closed. The agent's second of patience never came into it.

**Fix.** That answer is dropped, as for a packet that NAT has misled. The agent alone tells the client.

**Cost.** If the rule has gone for good and its server stays, the first error comes a second later.

**Test.** `test_a_short_reload_gives_it_no_error`.
