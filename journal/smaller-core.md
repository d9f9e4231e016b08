# What could be deleted from the core

**Problem.** `src/fabric` had 36,145 lines, and a review thought that 2,400 could go with no promise weaker.

## Deleted

**Pushed routes and route waiters.** The twin of `all-forwarders-killed`, with 3,000 connections, 1,000 new a second and 2 packets a second each, ran six seeds in virtual time.

| Off | Bystanders' delay at p99, ms | At worst, ms | Late |
|---|--:|--:|--:|
| None | 40 | 97 to 131 | 0 |
| Both | 38 to 40 | 111 to 128 | 0 |
| Both, and fetched routes | 63 to 69 | 173 to 191 | 0 |

The fetch shows a gain by itself, and stays.
