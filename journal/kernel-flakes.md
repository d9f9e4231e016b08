# The kernel's tests failed by chance

**Found by** a fixer who ran them about 490 times, on crowded cores.

| How it showed | Cause | Fix |
|---|---|---|
| `lab up --kernel` ended with "Invalid source address". | A new IPv6 address is tentative until a kernel worker has run, even on `lo`. The next command named it as a route's source. | `nodad`. With the worker held off, 59 of 60 such scripts failed without it, and none with it. |
| A host's own connections had the anycast source (`uplinks`). | The test added its address in the same way. | The same. |
| A datagram was lost after an agent's restart (`services`). | The agent is ready before it has read etcd. It drops what an unknown forwarder's kernel tunnels, as `retired_sender`. | The agent is unchanged, and the rig waits for its membership. That took the losses from 2 in 225 restarts to none in 540. |
| A datagram to a moved server was lost (`udp_nat`). | By the log's times, the agent had just called its address silent, since an earlier test had removed it. This was not reproduced. | Each move has an unused address. |
| `many_flows` took over 150 s. | The machine stood for 88 s of them. | It counts running time. |

Every flush of neighbours is now repeated if it races Linux's own. The test of a client that resends seldom had about 200 ms to spare in real time, and now counts its 2 s as the other deadlines do.

Three tests failed only with about 17 runnable tasks to a core, and are unchanged: `upgrade` (starved forwarders drop packets as `too_old`), `site_loss` (a newcomer was refused while sites suspected each other), and the expected failure of a replaced macvlan container, which passed.

## In 0.6.0

- `kernel.shaper` once lost a datagram of a new flow. **That was not reproduced,** in over 1,000 repeats and some thousands of flows. Two flows were refused, while the
  machine stood for 12 s. The repeats did find [a real race](bugs/interrupted-socket-lookup.md) in that code. A failing test now prints the nodes' refusals and drops.
- A download of 40 MB failed when it took over 10 s in all, since Python's `sendall` has one time-out for the whole call. It takes 6 to 7 s on crowded cores, before and after
  this release's changes. It is now sent in pieces, so the time-out is for a stall, as it is in `recv`.
