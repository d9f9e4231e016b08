# The soak for 0.6.0

**In two runs no live player was reset, nobody hung, and no packet reached a second server. Memory did not stay flat,** though what grew has bounds.

Each run was `scenarios/long/starved-soak.toml` with this group added, for churn of UDP flows:

```toml
[[traffic]]
name = "queries"
protocol = "udp"
connections = 100
new_per_s = 60
stop_ms = 1800000
lifetime_ms = { uniform = [200, 3000] }
packets_per_s = 4
server_packets_per_s = 4
```

That is 30 minutes of load and 7 without, in real time and with real processes. There were 626 events, among them 138 starved nodes, 138 crashed hosts and 13 lost sites.
A run took about two cores, of four that builds and tests kept full. Neither has the later fixes beside [the seeds](seeds-0.6.md), which concern lost etcd, splits and `reset_after_ms`.

| | 54476949, seed 1 | baf02cb9, seed 2 |
|---|--:|--:|
| Connections opened | 594,544 | 594,066 |
| Second servers, doubled datagrams, strays, left hanging | 0 | 0 |
| Resets | 56,232 | 55,343 |
| Of those, players whose server lived | 0 | 0 |
| Holds and votes left | 0 | 0 |
| Late deliveries | 13,870 | 18,851 |
| Late resets | 1,404 | 2,856 |
| Late answers | 4,989 | 10,086 |
| Refusals; in a calm | 15,917; 370 | 22,967; 285 |

We also checked each reset in `--history` against the events: its server had crashed or lost power since its first packet. [0.5.1's run](starved-soak.md) reset 217 live players.

**Both verdicts are `broken`,** for the missed deadlines, which this scenario expects of starved nodes. They were not traced. The drill puts every calm refusal down to overload.
In the second run one forwarder and one agent also ran under a heap profiler, which slows them.

## Memory

We read every process every 10 s. Four forwarders and four agents lived throughout. These are their means over five minutes, in MiB of resident memory, without the two that were profiled.

| Until minute | 5 | 10 | 15 | 20 | 25 | 30 | With no load |
|---|---|---|---|---|---|---|---|
| Forwarders, first run | 47-58 | 65-80 | 65-83 | 68-91 | 71-97 | 77-93 | 73-98 |
| Forwarders, second run | 46-56 | 59-77 | 63-90 | 73-96 | 73-95 | 74-98 | 67-78 |
| Agents, first run | 37-39 | 40-42 | 42-43 | 44 | 45 | 45 | 45 |
| Agents, second run | 39-40 | 42-44 | 43-44 | 44-45 | 44-46 | 45-46 | 45-46 |

The number of open files had no trend. To tell a leak from the rest, heaptrack recorded every allocation of two nodes. This is what they had allocated and not freed, in KiB.

| At minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| The forwarder | 23,944 | 24,421 | 22,623 | 27,714 | 28,705 | 28,733 |
| Its log of resets, and the logs' indexes | 496 | 971 | 1,451 | 3,223 | 4,344 | 5,377 |
| Its keys of other processes | 99 | 181 | 254 | 343 | 423 | 496 |
| The agent | 9,402 | 9,913 | 9,976 | 10,881 | 11,216 | 10,425 |
| Its logs of endings | 0 | 35 | 74 | 108 | 134 | 201 |
| Its keys of other processes | 31 | 55 | 75 | 96 | 118 | 138 |

- **The logs of endings** are the forwarder's whole growth. Each stops at 65,536 entries. The crashed hosts' UDP flows fill them, even those that have long been silent.
- **The keys** are a slow leak. `Sealer` keeps one for each process that it has ever heard, about 1.5 kB, and forgets them all only at 163,840 keys or a change of the cluster's key.
  A node that outlives 10,000 restarts of its peers so holds 15 MB. This was not changed. The cure is to drop the keys of retired nodes.
- **The rest of the resident growth is not live heap.** At the first run's end a forwarder's heap had 18 MiB of free pieces between 26 in use, and its tables had 12 MiB.
  Three of the second run's forwarders gave back 7 to 22 MiB when the load ended, and the first run's gave back little. We did not account for the agents' 6 MiB piece by piece.

So the profile shows no leak but the keys. Half an hour does not show where a forwarder's resident memory stops.
