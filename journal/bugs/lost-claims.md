# A live match lost its confirmed claim

Found by a model-labelled review of 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| With etcd out, 30 releases made a renewed claim lapse. | One thread served all requests in turn, and each release waited 1.5 s for etcd. | A renewal is done as it arrives. |
| After `key rotate drop`, `claim --while` got 401. | It kept the key that it started with. | It reads the key for each request. |
| Two servers of one host both got a port, and the loser released it. | Both had the empty owner. | A claim names its process. Another process gets it only once that one has ended, or under the same `--owner`. |
| A refused range ended a lasting claim within it. | `ttl_s` was changed before etcd had agreed. | It is changed afterwards. |

**Failed attempts.** Making the process id the default owner broke `flowfabric release PORT`, and a restarted server could not have its port until the old claim ran out.
Keeping one process for each claim let an old server's end release its successor's claim, and keeping the last `ttl_s` let a shared one lapse, as model-labelled testers found.

**Cost.** `claims.json` has two more columns. The files of 0.3.0 still open.

**Test.** `tests/control/test_claims.py`: `test_renewals_do_not_wait_behind_releases_while_etcd_is_out`, `test_a_claim_outlives_a_key_rotation`,
`test_a_second_server_on_the_host_is_refused` and `test_a_refused_range_leaves_the_claims_in_it_as_they_were`. Each fails on 0.3.0.
