# A short silence after a loss made the fabric collapse

**Found by** a tester of the limits, in a drill with 250,000 connections for each of six forwarders. A site was lost, and 300 ms later the links between the
others were 400 ms late, for 400 ms. The forwarders stayed full for 5 s, and nine resets in ten were late. 0.5.1 does the same.

**Cause.** After 200 ms of silence no forwarder had a quorum in sight, and each did four things that cost more than the silence itself.

1. It opened a case for every client that sent. Each case read all homes and briefed them, and read them again when the quorum was back. It also gave up
   what it had prepared for the lost site's clients.
2. It lowered its route, so that whole sites' players moved and came back.
3. It copied its whole table anew, all shards at once. The pages seemed lost in its inbox, and it asked more homes for them.
4. The agents guarded the clients of every silent site.

**Fix.** No forwarder believes anything new: its views, verdicts and proofs are as they were. It only does less.

1. Packets are kept without a case for 400 ms, or for 1 s in a crowd, and the pending resets stand for as long. `spec/ending.pml` already lets any time pass
   between a packet, the homes' answers and the reset, so it did not change. A storm of cases writes only to the homes in sight,
   and stops growing while the forwarder is behind. A crowd is not probed again until the quorum is back.
2. Just after a loss, a crowded forwarder's route stays through a hitch.
3. A short cut is followed by a copy of the recent votes alone. Every copy that no round waits for has a pace.
4. If most sites are silent, an agent with over 120,000 guards calls them off.

| In slow motion | Late | Late resets | Refused in a calm | Moved | Wide lookups |
|---|--:|--:|--:|--:|--:|
| 0.6.0 | 51,425 | 208,085 | 7,120 | 492,051 | 433,233 |
| The first three causes removed | 35,668 | 0 | 0 | 248,929 | 16,595 |

Other triggers, in slow motion on a busy machine, one run each. All have the first three causes removed, and few guards or none.

| After the loss | Late | Late resets | Refused in a calm | Wide lookups | Newcomers open again, after the silence |
|---|--:|--:|--:|--:|---|
| 400 ms late, from 300 ms | 3,942 | 0 | 0 | 16,759 | |
| 400 ms late, from 900 ms | 9,943 | 3 | 0 | 14,460 | |
| 900 ms late, with cases after 400 ms and every guard | 146,955 | 234,039 | 4,223 | 330,544 | 2.1 s |
| 900 ms late | 45,224 | 224,614 | 356 | 17,245 | 1.6 s |
| Cut for 3 s, with no bound on the cases | 152,412 | 638,439 | 301,068 | 810,913 | 4.4 s |
| Cut for 3 s | 65,377 | 647,734 | 179,016 | 270,792 | About 3 s |

The guards were measured by one site's cut of 400 ms, with sites 80 ms apart. These are the late connections, in slow motion, one run each.

| For each host | Every guard | The first 10,000 | None beyond 40,000 | None beyond 120,000 |
|---|--:|--:|--:|--:|
| 100,000 connections | 6 | 59 | 113 | 32 |
| 250,000 | 685 | 241 | 264 | 142 |

So the guards help until they fill the agent, and the limit lies between the two loads.

**Left.** A cut of 3 s owes most clients a reset, and a case with its probes costs several microseconds. A forwarder of this size cannot end them all in time.
When a silence ends, each agent gets its clients' kept packets and their resends together, and is full for about 200 ms.

**What failed.** The tester tried each of the first three alone, and none ended the collapse. A trial that froze the monitors' views for 600 ms did. It was
not taken, since it makes a node believe in a quorum that it cannot see, and does nothing for a longer silence.

**Cost.** A crowded site that is really cut off within 2 s of another's loss sends its players away half a second later. After a short cut, the votes whose release
was missed stayed for minutes, which was [a bug of its own](short-cut-kept-old-votes.md).

**Tests.** `AHitchOfAllLinks.*`, `AStormOfCases.*`, `ACrowdInASplit.*`, `AShortCut.*`, `CopyPace.*` and `ShutWindowsTest.NoneOfACrowdIsShutAfterMostSitesWereSilent`. They count lookups, reads and copied votes.
