# A reload after the agent's restart reset redirected connections

**Found by** the tester of clients. 0.5.0 has it too.

**Cause.** A restarted agent maps such flows itself, and `flush ruleset` removes its rule against tracking them. A mapped packet then clashed with the flow's old entry, got another source port, and drew a RST.

**Fix.** The socket lookup already drops a packet that NAT has misled, and its answer. It now checks mapped packets too. The client's resend finds the rule back.

**Test.** `test_a_redirect_outlives_a_restart_and_then_a_reload`.
