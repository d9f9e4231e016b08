# Claims that wait are written together

**Problem.** The book served named claims in turn, each with a read and a write of etcd and two writes of its file, and refused those that had waited for a second.

**Choice.** All waiting requests form a batch, with one read and one write for up to 100 ports, since a transaction has 128 steps. A claim that another host's port stands in the way of is left out of the write. A request that meets an earlier one at a port or a target waits for the next batch, which keeps their order, so each is still decided against a book that does not change under it.

An idle etcd was 40 ms away, and 64 servers claimed at once. The versions ran alternately, three times each, on three cores of a busy machine.

| | In turn | Together |
|---|---|---|
| Granted over HTTP | 9, 9, 9 | 64, 64, 64 |
| The last answer | 1.13 to 1.20 s | 0.30 to 0.31 s |
| `flowfabric claim` commands that succeeded | 31, 30, 30 | 64, 64, 64 |
| One claim alone | 0.17 to 0.20 s | 0.15 to 0.18 s |

**The rest of the kind.**

- Each rival host's registration was read by itself. One read now has them all.
- A release of a port that the host does not have asked etcd by itself.
- Of 50 servers that asked for one port of another host, 46 got 503. One read now refuses them all.
- 40 pods with 8 ports each passed the limit of 256 waiting requests, and got `NoPort` events. That limit protects the admin port's connections, which pods do not use.

**Not built.** Nested or parallel transactions would pass the 100 ports. So a burst of large ranges still takes two round trips for each 100 ports, and what has not begun after a second gets 503.

**Tests.** `test_claim_bursts.py` counts round trips, and `test_a_burst_of_pods_is_not_too_many`.
