# Services change while the fabric runs

**The problem.** A new game or address meant editing and restarting every node, and a game could not be removed while a later one had a
backend, since services were known by position. With 4,096 addresses an idle forwarder also took two cores, and kept its routes for 14 s after it froze.

**What can go wrong.** Holds, votes and ledgers name tuples, so no change of numbers can misroute an open connection. Only registrations, claims and
heartbeats name numbers. The dangers are all of timing:

| Danger | Answer |
|---|---|
| A forwarder that lags resets a moved connection to a port that it does not know | A proposal comes first. A forwarder that has missed even that hears the newest version in its views, and looks such packets up. |
| An address is announced before the hosts have it | The proposal again. A host is ready only when its network is. |
| A connection opens between the count and the removal | A second count, with the hosts refusing. Refusing during the first would harm players even when the change is then refused. |
| An agent's old copy lacks a port | Only what this process has read from etcd ends connections. |
| A restarted agent reads a restored etcd before anybody has marked it | The copy has its revision, and the agent takes nothing older. |
| A frozen host goes by a longer `udp_timeout_ms`, and sends errors to a tuple that was given away | The record keeps the longest earlier timeout, and homes wait that long after reading it. |
| A proposed address is etcd's, a node's or a gateway's, so that the withdrawal is never heard | The command and each machine check first. |

**How the command learns that the nodes are ready.**

| Option | Verdict |
|---|---|
| Ask the admin ports | They may be on loopback, or off. |
| Each node writes a key | With 1,200 forwarders and as many hosts, 2.9 million watch events for each step. A dead forwarder stays registered, and would block every change. |
| A version in the heartbeats, summed by the monitors | Chosen. It costs a few bytes in a beat, and two writes a step at any size. The monitors already know who lives. |

**The stored form** is each service's TOML, read by the parser of the nodes' files. A list of fields would have needed a writer and a reader for each new key.
Limits and server ids were both added without touching the record.

**Many addresses.** Three loops did work for every address several times a second: the routes' keeper, the check of the routes to the TUN device,
and the reading of BIRD's exports, which was quadratic too. The keeper fell behind its queue of announcements, which was the late withdrawal. Now eight routes
are checked at a time, and all only if one was missing. The price is that a single deleted route among 4,096 takes up to 26 s to return, or about 110 s if it leads to the TUN device.
The three were changed together, and not measured apart. One forwarder on two cores:

| | Idle cores | Routes gone after a freeze | After a kill |
|---|--:|--:|--:|
| 2 addresses, the floor | 0.05 | 0.23 s | 0.06 s |
| 4,096, before | 1.95 | 13.60 s | 14.94 s |
| 4,096, after | 0.05 | 0.29 s | 0.16 s |

**The packet path** is as quick as before. With a million flows, `flowfabric-bench engine` took 103.7, 102.3 and 105.6 ns a packet before the engine's part of this change,
and 103.9, 105.4 and 102.5 ns after it, run in turn. On three sites, a change took 0.26 to 0.39 s, and adding 4,096 addresses 2.4 s. None of 48 players was delayed by more than 16 ms.

**Wrong guesses.** A host that lost its last address of a family at once forgot its way out for that family, so its resets went nowhere. The engine's tests
passed, and real sockets showed it. Passing the file's services to the link also dropped the addresses that a mistyped file lacks, which an existing test caught.
