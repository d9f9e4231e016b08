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

So the fetch shows a gain by itself, and stays. Six other twins ran one seed each, with and without the two and heirs. Five had the same delays: `site-loss`, `udp-and-ipv6`,
`nearest-blip`, `forwarder-churn` and `site-return-empty`. In `restart-while-dark` the bystanders' p99.9 rose from 10 to 22 ms, which is four connections, and the worst stayed at 66.

**[Heirs](heirs.md) (about 140 lines, two messages and a part of the model).** They let a deposit outlast forwarders that crash again within 400 ms of their start.
[The ledger](ledger.md) came later, and covers the same case, also for the lives of 20 ms that heirs did not. What is lost: a host is dead, and a forwarder loses its ledger at each of several crashes
within a second. A reboot is not that quick, so it takes a forwarder that has no ledger at all. Its newcomers are then refused, as a known issue already said for shorter lives.
`OutlastCrashesInQuickSuccession` now runs with ledgers.
