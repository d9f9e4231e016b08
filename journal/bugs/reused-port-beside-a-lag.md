# A reused port needed a third SYN beside a lagging site

**Found by** the tester of clients' records, in 3 of 3 drills.

**Cause.** A held-up site drops a first SYN and lets the client repeat it, because a slow handshake lengthens TCP's timeout. But a client whose server still has its old socket needs both tries: the first draws an ACK, which the client answers with the RST that clears that socket.

**Fix.** A runner that has the route of an earlier connection tells the ingress (`Reused`), which then admits the SYN if its round has won, and otherwise passes it to another site.

**Failed attempt.** Only keeping such a SYN cured a lag of 600 ms. With one of 2 s its round could not win, and 498 clients were refused in place of 44.

**Cost.** One small message for each reused tuple. Beside a lag, such a connection begins with a longer TCP timeout.

**Test.** `test_a_reused_port_is_answered_in_time_beside_a_lag`, which was an expected failure: 35 of 34,974 answers took over 2 s, and now the slowest takes 1.09 s.
