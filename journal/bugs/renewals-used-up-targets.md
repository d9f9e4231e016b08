# Renewals used up a port's targets

The tester of clients found this regression. A server that renewed with a changing `ttl_s` had its new players refused after 62 renewals.

**Cause.** The time of a claim is part of a server record, since a later claim may be the next container's. So each such renewal made a record.

**Fix.** Once a port has 16 records, a claim shares an earlier record that differs only in its time. At worst, a player who joins just as that container is replaced is ended with it.

Test: `test_renewals_do_not_use_up_a_ports_targets`.
