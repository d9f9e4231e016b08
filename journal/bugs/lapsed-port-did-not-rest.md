# A leased port did not rest after a lapse

The tester of claims, containers and pods found it. Ten seconds after a match had died with no release, its players tried again and reached another host's match.

**Cause.** The book gave up a lapsed claim's lease at once.

**Fix.** It keeps the lease for the two minutes of rest, which begin again at a restart. A damaged `claims.json` had the same effect, since every leased port then counted as spare.
Those ports now rest too, and a damaged row costs no other row. A named claim that the file has lost stays in etcd until it is claimed or released, since nothing says whose it was.

**Cost.** A crashed match keeps its port from others for two minutes, as the manual says.

**Tests.** `test_a_claim_that_lapses_keeps_its_players_and_its_port_rests` replaces a test that demanded the bug. Also `test_a_damaged_book_gives_out_no_port_that_may_have_a_match`.
