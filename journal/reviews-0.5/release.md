# The promise check of release 0.5.0

A model-labelled review, by a model that wrote none of the product. Every node was its own process, every seed was fresh, and `tests/independent` judged the clients' and servers' records.
All runs shared five cores of a machine whose load average was 14 to 230. They say nothing of scale, and lateness in them is often the machine's. The ids D1 to N58 of older entries are in `docs/promises.md` at 3ee47cd0.

| Runs | Commit | Count | With no finding |
|---|---|--:|--:|
| `run --seed 9107`: 82 drills, and 6 runs on Linux's sockets; 512,964 attempts | 3ee47cd0 | 88 | 66 |
| `run --seed 9108`, only the optional features | 9164dc86 | 8 | 6 |
| `run-crowds`, seeds 9202 and 9203 | 26b34428, 9164dc86 | 10 | 7 |
| `run-crowds`, seeds 9304 and 9305 | b20ee46a | 6 | 4 |
| `simulate --seed 9400000 --runs 2000`; 261,140 connections | b20ee46a | 2,000 | 1,991 broke no promise |

A crowd is about 3,000 players on Linux's sockets, who send 13,000 messages a second; in the floods it is half that. Three more crowd runs gave no verdict, because our own programs crashed.
**The drills were not repeated after 9164dc86, and nothing was run on the fixes that came after b20ee46a.**

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| One server, every byte right, no datagram twice (B2, B7) | Held | The one report of a second server was the judge's mistake: see below. |
| No wrong reset | Held, but for stated limits and **one starved run** | Four simulations met the limits of an isolated site or of a client that visits both sides. The starved run reset 11 live connections. |
| At most 1 s of added delay (B1, B6) | **Broken** | In the drills at the very edge of the guarantee, 24 connections were up to 1.2 s late. Other drills had a few at 1.01 to 1.3 s. Simulations with one fault had none. |
| A reset within 2 s (B3) | Held for a lone site's loss, except on overloaded cores. **Broken** in splits and under overlapping faults. | The drills' late resets that we read were of quiet TCP clients in a split, or of a death in a split, which are known issues. We did not read the 177 of a drill whose nodes stuttered. Three simulated cuts were late; seed 9401150 is not recognised, and we did not trace it. |
| An answer within 2 s (B4) | **Broken** narrowly | Two simulations with one fault took 2.01 and 2.13 s; the first, seed 9401146, is not recognised or traced. In drills that killed every forwarder, UDP flows took up to 2.07 s. |
| Load does not disturb open connections (B5, B8, overload) | **Not shown** | On overloaded cores three drills were void, with 33 to 65 late connections each and refusals in a calm. One of them also had 891 late resets, and two figures of its report differed from its history. None had a wrong answer. We could not overload one forwarder alone. |
| Kestrel's scale (B9) | Not checked | |
| Returns with kept, old and empty disks; etcd down; drains; claims; handovers | Held | No run had a finding against a drain or a claim, or a wrong answer after a return. |
| `service apply` | Held | Three crowds. A port was added as a site died, in 0.4 to 2.1 s. Refused files changed nothing. A forced removal ended about 300 players within 1.7 s, and all later ones were refused. |
| Affinity by id | Held; one run was late | Three crowds took 15,965 new addresses or ports, and none reached another server. In one, 126 players were up to 1.53 s late as a site started on our full cores. Replies, which pass no forwarder, were 0.65 s late then too. |
| QUIC's affinity | Held | Three crowds with 12,681 moves. All 72 real downloads changed their port, met a site's loss, and ended whole. |
| `top` | Held | In nine views before, during and after a site's absence, bytes were within 0.3% of the logs, connections within 1% and openings within 3%. Health and the count of nodes were right. |
| Limits and blocks | The bounds held. That they **spare everybody else is not shown.** | Each host kept an address to 40 flows at once and about 5 new ones a second, and no flow passed 100 packets a second. No packet passed a block, and all 43 blocked flows with a living server went on. Both runs also refused ordinary players: see below. `table_share` was not tried. |
| Floods | Held at 240,000 to 470,000 packets a second | Two crowds met SYNs, ACKs and datagrams, and a site's loss. No open connection was late or wrongly reset. Of 10,355 attempts 17 were refused, all at the loss. Our cores could not send 500,000, and we did not count first tries. |
| Lossy links | Held | Two drills, one of them void by its own measure, and 48 simulations. [One known issue](eight-seeds.md) is new. |
| Slow routers | Held in 28 simulations | Not checked with real processes. |
| Three copies | Held | Two drills. |
| Adding and removing sites | No reset; **one refusal** | In one of two drills, one of 5,777 attempts was refused 0.8 s after the copies changed. Four refusals were counted as `busy`. We did not trace it. |
| Replies by forwarder | No wrong answer; **late** | In one of two drills, 37 connections were up to 1.43 s late. Those that we read had met the crash of every forwarder at once. |
| Keys, tokens, containers, pods, `why`, `flow`, a restored etcd, the upgrade, a soak | Not checked here | |

## The failures that needed a closer look

**The starved run.** `nat-9107001` had 45 forwarders, and ran beside another drill at a load average of over 130. From a partition of 900 ms until the end, 23 s later, its sites kept suspecting each other.
It had 11 wrong resets, 68 attempts with a late answer or none, and 297 refusals. The guarantees name starved machines as a limit. The same seed held when it ran alone.
That points to starvation, but does not prove it, and we do not know whether the fabric's own repairs kept the cores full.

**The second server that was none.** In that run the judge gave the NAT's port 41923 to one TCP connection at two hosts. It matches captured packets by port alone, and a NAT draws TCP's and UDP's ports separately.
The second host's capture had 91 sources by then, and its server had heard 91 clients. The one client with no source of its own was a UDP flow that had begun 72 ms earlier. The judge can still make this mistake.

**The trial of limits fails as it stands.** Its IPv6 players share one /64, which the limits rightly count as one address. That very likely explains the 624 refusals of seed 9304, but the logs do not record the family, and we had no time for a run without them.
With seed 9203 and a third more players, delays rose to 0.5 s before any fault and later to 9 s, and one TCP client gave up after 15 s. In a repeat, the lab's one thread for players' packets used 87% of a core. We then made that trial's crowd smaller.

**Two mistakes of our own trials.** The first trial of `top` expected an IPv4 address to be the busiest, and `top` rightly named that /64. And the crowd's server logs no handshake, so a connection whose server died before its first line seemed to have none. Such a connection is now held to the deadline for its reset.
