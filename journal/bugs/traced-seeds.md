# Three wrong resets and two late answers, traced

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 300000189 | A site had just woken from a pause and raised its route when the fabric split evenly. The router took a client there, where it was served, and back. Its first ingress doubted a pause only after lowering its *own* route. | Any site's return unsettles the router too. A sparse client in a split that follows a return is reset later. | `Visits.ResetNobodyJustAfterASiteHasReturned`: 42 resets before. |
| 300000806 | An exit's misses lapsed after 10 s, but its older proof never did. With two sites left no new miss could be proved, so the host went back to an exit behind a source check. | Only a probe that gets out clears an exit. | `Exits.ThatHaveFailedAreLeftUntilAProbeGetsOut` |
| 400019213 | A monitor woke from a pause to old beats of a host whose site had no forwarder. It left the host out of its report, so the host shared its site's verdict after 0.2 s of silence. | Such a host is listed as unheard, like one of the monitor's own site. | `AHostWithNoForwarder.*` |
| 77310005, of the kind `long` | No lookup renews a sealed hold, but an ingress cached its route for the usual 15 s. The tuple then opened on another host, and one packet went to the old gate, which dropped it. | A sealed hold's route carries the packets that wait, and is not cached. | `sim.leftover_votes` |
| 300000614, 300006727, 400002809, 400003033 | A restarted agent chose its exits only with a beat, and dropped the SYN-ACK that came before. | It chooses at once, and the ingress that has sent the SYN will do. | `Exits.AnAgentThatHasJustStartedSendsItsFirstReplies`, which was an expected failure. |
| 300005621 | A held-up forwarder left a SYN for its repeat when it was 1.4 s old. The repeat had gone to a sibling, which did the same. | No SYN older than its client's first timeout is left. | The seed alone. |

In seeds 400019951 and 400021012 a forwarder was not announced again within the judge's time. It had taken the runs' many brief cuts for lossy links, which is the known issue `lossy-site-returns-late`. The same is inferred for 300009550, from a replay with other draws. The refusal in seed 400001766 comes four seconds after such cuts, while its grants still take detours. Seed 400004373 is `first-datagram-dies-with-a-site`.

In seed 400021717 a frozen site was cut off, with another, before it woke. To the rest it had died alone, so its UDP flows got the errors that the guarantees allow for an isolated site.
In seeds 400022138 and 400022375 an isolated site's flows got them just after `reset_after_ms`, where the deadline left up to a second more.

Seed 400023775, of the kind `long`, was a wrong reset. A startup forwarder's roster has only the hosts that have beaten to it, and an agent that has started without etcd beats only to those that have spoken to it.
So "every host" had denied a tuple whose host was never asked. It [now demands a complete roster](unheard-hosts.md).

In seed 500001123 two sites were cut off before a UDP flow's route had spread. A late datagram on the other side met a vote that was 0.9 s old, passed for a new flow's second try, and drew an error at the verdict.
An earlier try no longer counts if its host was heard for long after it. That moved the error from 1.0 to 1.75 s after the datagram, as for a flow whose route is known. This seed's router is slower still, so it remains
as the known issue `udp-visit-across-a-split`. To wait for the next datagram would cure it, and make the refusals of new flows on such tuples late.

In seed 500011190 the homes lost their votes while a host was in its grace. Their rebuild passed over that host, so they named nobody for its tuples, and the grace did not apply.
Applying it was not enough: on the host's return the same stale answers reset its clients. Such a lookup now needs the hosts' own denials too. `Grace.OutlastsTheLossOfEveryVote` had both resets.
In seed 500013613, of the kind `long`, such homes named only the tuple's earlier host, which was retired. The rule covers that too, and only the seed has tested it.

Seed 400001843 was the judge's fault. It kept the roll in 16 bits, so with 31 sites it missed that a majority had lost the host.
