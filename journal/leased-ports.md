# A host leases ports ahead

**The problem.** A claim of a named port takes a write to etcd and a wait for every forwarder, 0.1 to 0.6 s, and fails while etcd is down. Somebody must also choose the port, and Agones repeats its ports across nodes.

| Option | Verdict |
|---|---|
| A fixed range for each host, by its number | A service's 65,535 ports would be 54 for each of 1,200 hosts, whatever their sizes. |
| A new kind of key in etcd, for a range | Fewer keys, but forwarders, retirement and the stored format would all need a second case. |
| Ordinary claims, made ahead in blocks | Chosen. Nothing outside the agent knows of leases. |

The forwarders lead a spare port's players to its host, so the gate must refuse them. That is why leases need `placement = "claimed"`.

Leases have their own thread and file. On the book's thread, each try to reach a dead etcd would have held up a match for 1.5 s.

A port rests for two minutes after its match. The old match's flows are ended, but a player who tries again from a new socket would reach the next one.
A claim that only lapses may still have players, so its port is given back to etcd, and not to the host's next server.

**Speed.** Each change rewrites the file of claims and the gate's list, so its cost grows with the host's claims. All requests that wait therefore share one change.
Three agents gave out 12,000 ports to 150 callers at 1,100 a second, on three cores that also ran the callers, the fabric and two other tests.

With all 12,000 on one host, each with a target in one of two containers, a change also holds up the packet thread. One run of 20 changes each:

| | CPU of the packet thread for each change |
|---|--:|
| One claim | 0.4 to 0.8 ms |
| 12,000, with the targets in a tree of vectors | 11.8 ms |
| The targets in one sorted array | 2.1 ms |
| Also the gate's ports in a hash table | 1.9 ms, which is within the noise, so it was not kept |

To pass on only the differences would save the rest. A node has some hundreds of pods, so that was not built.
