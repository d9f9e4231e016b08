# What could be deleted from the core

**Problem.** `src/fabric` had 36,145 lines, and a review thought that 2,400 could go with no promise weaker. All figures here are from virtual time.

## Deleted

**Pushed routes (82 lines) and route waiters (58).** The review had credited the push with a gain that the fetch gives just as well.
The twin of `all-forwarders-killed` ran six seeds, with 3,000 connections, 1,000 new a second, and 2 packets a second each.

| Off | Bystanders' delay at p99, ms | At worst, ms | Late |
|---|--:|--:|--:|
| Nothing | 40 | 97 to 131 | 0 |
| Both | 38 to 40 | 111 to 128 | 0 |
| Both, and fetched routes | 63 to 69 | 173 to 191 | 0 |

So the fetch shows a gain by itself, and stays. Six other twins ran one seed each, with and without the two, and without heirs as well. Five had the same delays: `site-loss`, `udp-and-ipv6`,
`nearest-blip`, `forwarder-churn` and `site-return-empty`. In `restart-while-dark` the bystanders' p99.9 rose from 10 to 22 ms, which is four connections, and the worst stayed at 66.
`RouteFetchTest.AgentsListTheRoutesUnasked` only checked that a push is sent, and went with it. The tests of what clients see are unchanged.

**Three messages of address proofs became one (19 lines).** `Proven`, `IsProven` and `Resent` each said or asked that a challenge had been answered. `Proof` names the subject by its hash. The exchange is the same.

## Deleted, and put back

**[Heirs](heirs.md) (about 140 lines, two messages and a part of the model).** They let a deposit outlast forwarders that crash again within 400 ms of their start.
[The ledger](ledger.md) came later and covers the same case, so we deleted them, and gave ledgers to the one test that needed them. Every other script passed.
That was a wrong call. A crash that loses the ledger is a fault that the fabric is to bear, and without heirs all 48 of that test's newcomers are refused.
A test whose workload must change to fit a deletion shows that a promise got weaker.
