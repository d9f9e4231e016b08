# Review of the promises after stalls, resets at the ingress, and live changes

A model-labelled review, by a model that wrote none of this code. It covers the changes from ec7f5e71 to a5d0b3b7, on four builds from 6c29cb8c on.

Every node was its own process. The drills had fresh seeds, uneven sites, and eight or more kinds of TCP and UDP players in both families. A second judge read their histories, and ignored the drill's excuses.
They ran on four cores of a busy machine, up to four at a time. The largest had about 15,000 open connections, so they say nothing of scale.

## The promises

There were 87 drills with 735,000 attempts, the eight outside drills that once failed, and 15 runs on Linux's sockets. The drill itself called 60 of the 87 held, 9 excused and 18 broken. In three of those 18 a block, a limit or a forced removal was meant to hurt.

| Promise | Verdict | Evidence |
|---|---|---|
| One server, every byte right, no datagram twice, no wrong reset | Held | No run had a wrong answer. |
| At most 1 s of added delay through one fault | **Missed** after some restarts of an agent, and crashes of an exit | Up to 1.4 s on real sockets, and 1.65 s in a drill on full cores. Where we looked, the agent had taken 0.6 to 0.8 s to start. With an exit's crash, a UDP flow that gets one reply a second loses one, and is 1.002 s late. Two clients were up to 0.1 s over after a forwarder's crash, and 12 young ones after a loss beside a lag. The other late ones met repeated isolations, lossy sites or overlapping faults. |
| A reset within 2 s | Held through one fault, but for **one drill** | On full cores 69 resets took up to 2.6 s. That seed held with fewer runs beside it; we did not find the cause. Beside a lag, a broken path or a flood, 14 quiet UDP flows waited up to 2.4 s. Nobody hung. |
| An answer within 2 s | Held through one fault, but for that drill | It had six answers of up to 2.14 s. Three others were on reused 5-tuples that were still open. On real sockets one refusal took 2.008 s while an agent was away, which is allowed. |
| No refusal in a calm | **Missed in two drills** | One refused 16 UDP flows on full cores, and none when it ran again. One refused a UDP flow 0.2 s after a rack's return. |
| The ingress resets a dead host's clients | Held | In seven drills of 7,000 to 9,500 doomed clients, most of them silent, the ingress crashed, restarted, paused, handed over or lost its questions. The slowest reset took 1.84 s. In 900 simulations with a second fault or an earlier false alarm nobody hung. 409 of them also ran on ec7f5e71: 24 had late resets then, and 23 now. |
| A forwarder keeps its route through a stall, and openings last | Held | Two drills stopped some or all nodes for 100 to 550 ms, unknown to the router. Nobody was refused or late. We counted moved players in one, and found none. |
| `site add`, `site remove` and changes of copies, with 1 to 16 sites | Held, but **a site that was added 1 s after a loss made resets late** | 18 drills, among them the two that failed on full cores. In 5 of 1,500 simulations of a change beside one fault, resets took up to 2.29 s. The roll now waits for those resets: those five and 240 fresh runs then held. |
| `service apply` | Held, but a forced removal takes up to 3 s | Six changes went through under crashes, handovers and a lag, and reset nobody. Four were rightly refused beside a dark site. After `--force` all 774 connections were reset, six of them 2.0 to 2.9 s after the first. |
| Limits | Held for what was tried | An address that filled the TCP tables was refused 10,000 times, and nobody else before a site's loss. `flows_per_address = 400` gave exactly 4,000 on ten hosts. |
| `block` | Held | Five blocks across a site's loss refused 452 attempts, and ended no open connection. 19 UDP flows on reused ports got no answer within 2 s meanwhile. |
| `replies = "forwarder"` | Held, but for the delays above | About 20 drills, and nine runs on real sockets, with TUN and XDP. In two runs side by side, exits added nothing to an agent's restart. |
| Floods | Open connections held. The 99% was **not checked** at its rate. | Nine drills of 10,000 or 30,000 forged packets a second through a site's loss, in user space. One flood of datagrams refused 8 of 260 new UDP players. |
| Phones | Held | On real sockets, 800 sessions took 6,300 new ports, in both families, through eight kinds of fault and change. None of 166,000 datagrams reached another server or came twice. A dead host's phones had their errors within 1.8 s. |
| `top` | Not checked | It answered in a site's loss. We did not compare its figures. |
| The eight outside drills | Seven held | The eighth is the known issue of a dead forwarder without etcd. |

The host's kernel programs now cost the verifier 34,296 instructions, where they cost 22,187. Our cores were too noisy to show what that adds to a restart.

We did not check `packets_per_second`, `new_flows_per_second` or `table_share` at their limits, full UDP tables, QUIC, an upgrade from 0.4.0, a fabric of over 48 nodes, or a soak.

## The changed tests

| Change | Verdict |
|---|---|
| The fuzz stage replays, and no longer searches | **As strict only while the archives are fresh.** On the build that made them, the replay reached more edges than the old 10 s in seven fuzzers, as many in one, and 2% fewer in `datagram` and `agent_table`. Code that is added later is not searched until `scripts/fuzz` runs. |
| The judges count a majority on the roll | The same while the roll stays. But two of them asked the product's own `Quorum`, and would have followed a bug in it. **They count for themselves again.** |
| The simulator's seeds in CI | **Thinner for fixed sites, and unrecorded.** Three tenths of the rough runs now change their sites, a third of the floods are of datagrams, and no runs were added. |
| `tests/independent` knows the changes of sites | Unrecorded, and as strict. They count as orderly, so they excuse no refusal. |
| `AnExit.MayDieWithItsFarSite` | Looser than its draft by the detour, as its record says. That is how the drill measures added delay too. |
| `OlderTable.GivesNoFlowToTheServerOfItsTuplesEarlierOne` with two backends | As strict about a second server. With one backend a delivery is now allowed. |
| The stale votes' pauses, the panels, a lossy path's first wait, the bounds on sites | As strict about the new rules. |
| Two `Flood` tests moved their clients into the flood's network; the failed handover; the status page | As strict. |
| The mutant `11-strike-at-once` was added and then deleted | No random run had found it. [Its entry](../changing-sites.md) says that a script does; we did not run that. |
| Five expected failures that must now pass, and the spread drill's shares | Stricter. |
| The rigs `WiredFabric`, `BusyFabric`, `LentRoutesTest` and `TunnellingTest`; four kernel tests at once; `scripts/test` through `tee` | Unrecorded, and as strict. The default delays and queues are the same, and `pipefail` is set. |

### The older changes

We read the diffs in `tests/sim`, `tests/fabric`, `tests/lab` and `tests/control` that the reviews of [splits](split.md) and [forgotten hosts](forget.md) had left out. They are as their lists say, with one exception.
`AUdpFlowThatOpensAsItsHostIsCutOffGetsItsSecond` was deleted with its passing control, that a cut of 900 ms ends no such flow. **It is back,** as `ALateAdmit.OpensNoUdpFlowThatAShortCutEnds`, and passes.
