# One client port cannot use two redirected ports of a wildcard server

A tester found this. It is open.

**Cause.** NAT gives the second flow another client port. A wildcard socket's reply has the anycast source, so NAT does not know it, and leaves that port in it.

**The attempt.** The question was noted under the port that the server sees, with the client's real one, and the reply got that back. The known issue's test passed.

**Why it was dropped.** `test_two_redirected_flows_from_one_port_outlive_a_restart` then failed, so a bound server, which works today, lost replies. By reading, the port that NAT has chosen is in no hold, and a restarted agent cannot make that note again. A cure must record it for each flow.

Test: `test_known_issue_a_wildcard_server_answers_two_redirected_flows_from_one_port`.
