# A firewall was noticed late if the client resent seldom

**Found by** the project's own tests.

**Cause.** A server that may not have accepted its connection must not be asked. So the agent waited until the kernel had dropped the client's own resends for a second, and the third may come after 2.1 s.

**Fix.** The agent keeps such a client's first resend, and gives it to the server again every 100 ms for a second, as long as the firewall drops it. A copy of a real segment meets the same rules as the original, and draws no RST that the original would not.

**Cost.** Up to ten more copies for each of 256 connections at a time. Any more are noticed as late as before.

**Test.** `test_it_is_noticed_in_time_though_the_client_resends_seldom`, which was an expected failure.
