# Review of stalled and overloaded agents, and of the table in memory

A model-labelled review, by a model that wrote none of this code.

## The changed tests

| Change | Verdict |
|---|---|
| Pauses of hosts became freezes | As strict. They reach a verdict as before, which a pause no longer would. |
| The forced case's new test | As strict. It keeps the old script for a frozen machine, and has controls at 0.9 and 4.9 s. |
| The simulator allows no reset in a lone stall of 5 s | Stricter. It found one of the bugs below. |
| The simulator gives a UDP flow until a stall's end | **A little looser than it says.** The excuse covers every UDP flow that began within 1.35 s of the stall's start, even one that another host took. |
| The frozen disk and the moved agent | Stricter: each must now pass, with a player. |
| `test_state_dir.py` runs on a tmpfs | As strict, since `test_table_on_a_disk.py` has the disk. |

## Attempts

| What was run | Result |
|---|---|
| 13 simulated scripts in 24 settings each (three topologies, near and far links, steady and sparse clients, at the host's site or another): a stall of 4.5 s, throttling, a crash loop, handovers and restarts of forwarders, a site's loss before and after, a cut link, moved clients, a table lag, no etcd | Twelve held. **A restart of the site's only monitor reset the clients.** That is fixed, and all 13 now hold. |
| 250 `long` seeds | **One wrong reset,** of a host that its monitor had not read of. That is fixed too. |
| Real sockets: a pause of 3.5 s, and a stop and start 3 s apart, with IPv4 and IPv6 between the nodes, a bridge as the uplink, XDP at the forwarders, and `in_kernel = false` | All 32 connections went on in each of the five. |
| An agent that runs for 1 ms in 120, with a TUN queue of 20 and 400 connections | None ended. With 0.4.0, 398 did. 13 TCP connections were still backing off 20 s later. |
| A restart under limits of 100 and 50 millicores | None of 32 ended, but they waited 1.8 and 4.4 s. A handover took 0.3 s. |

By reading: a `state_dir` on a disk used to outlast a cleared `/dev/shm`, as by logind's `RemoveIPC`. With the table moved there, the next restart loses the host's players. The author now leaves a login user's table on its disk; that was not run again.

**Stays open,** and the manual says so: a stalled agent's clients are reset if its site also loses every forwarder for over a second.

**Not run:** systemd's units, a frozen or full disk, a move of an agent's address, and VLANs.
