# The independent check

**Problem.** The drill's checker was written beside the product, and it excuses misses by a model of its own. A mistake that
both share would pass every drill. And the drills in `scenarios/` have one fault each, mostly on six sites with 40 ms links.

    tests/independent/run --seed N     # 12 drills, 16 edges, 15 corners, 2 workloads and 2 kernel runs, which need root
    tests/independent/run --old-program FILE    # also upgrades from that release, and goes back to it
    tests/independent/run --judge DIR/scenario.toml    # a history made elsewhere

It makes up topologies (3 to 9 sites, 1 to 5 forwarders, links of 8 to 118 ms, loss, jitter), loads and faults from the seed, and
judges what clients and game servers saw. It uses nothing from `lab/check`, not even the history's `excuse` column.

## What is promised, and what judges it

| Promise | Judged by |
|---|---|
| A connection whose game server lives is never reset, and its bytes arrive in order | `survival` |
| It gets at most 1 s of added delay | `delay` |
| No packet reaches a second game server | `one_backend`; in kernel runs, from a tap on the agent's device |
| One that cannot go on is reset within 2 s, even if silent, and even if its server reboots in 100 ms | `reset` |
| A new connection is accepted or refused within 2 s | `answer` |
| Nobody is refused in a calm, nor for a flood, a clock step, a route shift, an orderly change or restart, lagging membership or etcd's outage | `refusal` |
| A forwarder's crash, pause or arrival, one cut link, and any stall of under 1 s reset nobody | `survival` |
| The players of a minority of sites move, and are not reset | `survival` |
| In an even partition, active connections that cross it are reset | `partition` |
| A site returns with any disk, and another dies 5 s later; a site dies while etcd is down; all forwarders die | episodes, under all of the above |
| A router's gap of 750 ms, or 900 with quick resends; handovers through a site loss; lost copies with lagging membership; a storm into full tables; a bare majority that lags | the edges (`edges.py`), under all of the above |
| 750 ms on the longest links that are promised, and 600 without the nudge; an operator's changes outlast etcd; UDP flows open as their site is cut off | more edges |
| All of it with crowds that make the tables grow, with silent UDP, and with full packets | the workloads (`workloads.py`) |
| A drained last resort; reused tuples after a missed release; an ACK flood with a home down; two faults within a second | the corners (`corners.py`), under all of the above |
| Upgrading from 0.1.0 by restarts, or going back, resets nobody | `upgrades.py`, under all of the above |
| A backend that is drained or has weight 0 takes no new tuple, and a drained site no player | `drain`, `site_drain` |
| No stray packet; the report's counts are the history's | `stray` (the product's own counter), `report` |

Not judged here, because a history does not show it or a run is too short: catching up within 2 s, memory and traffic under floods,
overload of the CPU, key rotation, hours of silence, entries left by vanished clients, a reused tuple's first SYN, and the bystanders' 10 ms.

## Options for deadlines

The history has each connection's worst delay, but not when it happened or what the network lost. Rebuilding the checker's excuses
would have copied its model, and ignoring deadlines would have missed most of what follows. So two plans in three are *exact*:
faults that hurt come one at a time, over a background of harmless ones, and under random loss clients resend every 60 ms. There 1 s
and 2 s are judged to the millisecond, except that a connection whose server was frozen or cut off gets the outage, its back-off
and 1 s. In the third plan faults overlap freely, and a deadline gets 15 s more: that finds hangs and wrong answers, not lateness.

The kernel runs use Python clients and servers on Linux's TCP and UDP, over IPv4 and IPv6, which log every line that they send and
get. Every run also forges breaches in its own record (13 to 15 in a history, 6 or 7 in the kernel's logs), and fails if the judge
passes one.

## What it found

The first 90 drills had 1,530 events and 483,000 attempts. No packet was misrouted or stray, and no byte was wrong. But the drill's own
checker called 18 of them broken, and this judge faulted most of the same. These runs, and some 25 scenarios written by hand to follow them up,
gave five causes. The counts are the drill's own, from the smallest scenario for each:

| Fault | Seen | After the fix | Drill |
|---|---|---|---|
| Each resent SYN restarted the deadline, so a client that resends quickly was never refused | 390 unanswered, up to 6 s | 0 | `partition-fast-resend` |
| A site whose table messages lag kept its players, and died before it had refused them | 9 unanswered | 0 | `replication-lag-then-loss` |
| With one of three sites dark, a new forwarder took seats that it could never fill | 493 refused in a calm | 0 | `forwarder-add-while-dark` |
| While a rebuild waited for dead hosts, new UDP flows got no answer | 63 hung | 0 | `rebuild-held-up` |
| A late refusal of a UDP flow's first datagram reset the flow that its second had opened | 3 flows in 3 drills | 0 in the 2 that were run again | |

This judge found no real breach that the drill's checker had passed. What was missing was scenarios, not strictness.

After those fixes, seed 1 held in 13 runs of 14, and seed 3 (16 drills, 3 kernel runs) in 18 of 19. Both misses were connections that resumed late after all
forwarders had died.

## What remains

- **A rebuild waits for every dead host.** One game server died, and 3 s later all forwarders were killed: every new connection was
  refused from then on (2,076 in a calm). The same happens to a forwarder's shards when it restarts while one of three sites is dark.
  It is the price of never choosing a second backend.
- **When all forwarders die at once on links of about 80 ms or more,** a connection whose handshake was just ending can resume after up
  to 1.11 s. [That has since been fixed](recovery.md).
- **Overlapping faults miss deadlines.** A site died during a 4|5 partition, and resets took 2.2 s. With three sites, one died 5.6 s
  after another had returned behind lagging membership, and resets took 3 s. An agent's restart of 300 ms once cost 1.07 s,
  before restarted agents nudged at once.
- **An even partition does not always reset those who cross it,** and beside a lagging site it resets some who need not cross. See drill 48611009 below.
- **A late refusal can still end a UDP flow** that has just opened, about 1 s after its first datagram.
- **A site's return refuses a few clients** when there are three sites: 2 of 48,000 attempts in one run, and none in the next.
- In one kernel run, a SYN sent as a site died was refused after 2.06 s. It did not recur, and the cause is unknown.

## Wrong guesses

The judge first held every connection behind a short partition to 1 s, and found one at 1.116 s. But with a first resend after 340 ms, the
second comes at 1.02 s whatever the fabric does, so the bound now follows the back-off. Four kernel runs showed a refusal in a calm that came from
a returning host's own kernel, before the check had restarted its server there. That start is now an event in the record.

## The project's own tests, reviewed

| Change | Verdict |
|---|---|
| The excuse `tuple_in_use` | Sound where the server dropped the SYN. It is also noted for any packet of the tuple's last connection, which is wider. It excused nothing in 90 drills. |
| Bytes share an excused stall's excuse | Sound: misses are counted by connection, and a perfect fabric would have missed this one. |
| Links are taken at their worst jitter | A little loose: it shows that a perfect fabric might have missed, not that it would have. Nothing without jitter. |
| The route in force at a reset counts | Sound: after a cut of over 1 s any reset is allowed. `survival` is stricter. |
| A run with missed deadlines is void after one lab drop or stall | Loose: void should not depend on the result. The rule has since been removed. |
| `port-reuse` was split in two | Sound, since a server answers one SYN in 500 ms. The bound at p999 would hide about three misses. |
| No `young_lost = 0` where a cut or pause is long | Sound: it counts the resets that a partition requires (83 to 98 here), and a forbidden reset is `broken`. |
| Maglev's 3.5% is of the survivors' slots | Right, if so labelled. A second implementation moved 3.37% of those, and 2.81% of all slots. |
| "The loss was felt" at 50 ms, not 100 | Sound: it guards against an empty test, and BFD can leave in 100 ms. Noise can meet either floor. |
| One lab stall or drop no longer voids a run | Stricter, and the unit test now demands it: such a run is broken. |
| `admit` allows 0.1% of votes beyond the holds that are left | Looser than 0.1% in all. It catches a leaked vote, but nothing bounds the holds, so a tuple that both sides leak passes. |
| A restarted agent's nudger test expects a nudge | As strict: exact counts for a new behaviour, at 250 ms down and not 600. Another test keeps "a client that is heard is left alone". |
| `rolling-restart` became `stop-and-start` | The same but for its name and comment. The new `rolling-restart` adds five bounds. |
| A connection that no server reported is taken to have died with a site | A little looser: any site's loss within 100 ms counts. This judge still faults such a connection. |
| Exact plans kept background faults away from the loss of all forwarders | Looser, and undone. The check of 8af937e, below, ran with the looser plans. |

## The check of 8af937e

Seeds 7193 and 48611, each run once, side by side, on commit 8af937e with cb17857's check of an agent's table file (linked in as the first
drills began). That is 24 drills and 4 kernel runs on one machine, with 364 events and 125,628 attempts. **25 of the 28 held,** all kernel
runs among them. No packet was misrouted or stray, no byte was wrong, and every forgery was noticed. The machine was shared with other
tests: the drill called 9 runs void because its relay was late, and this judge counts them all the same.

| Drill | Miss | Circumstances |
|---|---|---|
| 7193009 | 1 connection 1.038 s late | All forwarders died as its handshake ended. Void: the relay was 79 ms late. |
| 48611003 | 1 UDP flow 1.109 s late | Its server's site paused for 700 ms, under 1% loss. Void: the relay was 500 ms late. |
| 48611009 | 2 UDP flows reset as they opened | They began just after all forwarders died, and were refused 1 s later. The drill also calls them broken. |
| | 17 connections reset and 8 up to 1.24 s late, with client and server on one side of a 3\|3 partition | All were players of a site whose table messages lagged by 400 ms, and which was a last resort for the partition's first 1.1 s. Most likely the router took them across the split meanwhile. |
| | 10 active connections across the split not reset in 2 s | Four were reset after 2.04 to 2.22 s. Six never were, and went on after stalls of 2.3 to 3.5 s. The partition came 3 s after all forwarders had died; the cause is not traced. |

The last two rows are traced in [Even splits](even-split.md). The lab was on time in 48611009, and the drill's checker passed or excused the last two rows. It found misses that this judge allows in
four other drills: an accept after 2.04 s in 7193001, and 8 late connections in three void runs.

## The tests' changes since d7e36bf, reviewed

| Change | As first made | Since 0032376 |
|---|---|---|
| `rolling-restart` bounds `net_delay_ms.max` | Looser: any two cores made a standstill, and a byte was let off those of its whole 100 ms slice. | As strict, but for time in which most cores stood. It covers more connections. |
| A rebooted server takes no packet for 20 ms | Looser: a misroute by the new agent was dropped uncounted too. | As strict: the new agent starts later. |
| A TCP client is active in a split only after its first 250 ms | Looser than the rule that it corrected, for every early packet and not just a handshake's ACK. Stricter than d7e36bf, which had no rule. | The same. The guarantee now says so. |
| The simulator's kind `cut` | New. It missed a reset of the server, excused a reset tuple's answers for good, and judged no refusal in a calm. | The third remains. |
| No route for 90 s excuses a server's reset | Looser: for any connection. | Only for one 180 s old, silent or not. |
| The exam restarts a UDP client's patience | As strict. | |
| Recovery is timed from the last forgetting | Looser: up to 10 s more, where 160 ms was missing. | 2 s from the forgetting. |
| `partition-fast-resend` got a lagging site | Same bounds, but the plain split and 900 ms of calm were gone. | Both drills exist. |
| `stall-under-load` stopped for 300 ms, not 500 | Looser, with no reason given. | Undone. The drill is known not to hold. |
| The bare majority's test opens nothing before the cut | Sound: the same assertion, and it fails with the fix taken out. | |
| Even splits are judged; three excuses are narrower | Stricter. | |

This judge was loose too. It gave a minority's cut as an excuse to players who were nowhere near it, and so passed six late connections
on real links.

## The last check

**Trials first,** on four shared cores: 40 runs on c772aca and 40487e0, of which 6 failed.

- With one of three sites cut off and another lagging, all three lowered their routes, and players went back to the cut-off site: 51 wrong
  resets, which the drill's checker passed. The edge `bare_majority_lags` was written for it, and showed 107, and none once it was fixed.
- Four had answers after 2.0 to 2.5 s when all forwarders had been killed.
- In drill 90420008 one TCP connection on a reused tuple was reset 52 ms after it opened, with its server alive, under 1% loss, duplicates
  and a cut link. **The cause is not traced.**

**Then commit 0032376,** with seeds 31907, 52361, 77023, 14489, 60251 and 83311, each once, three runs at a time: 72 drills, 42 edges and 18
kernel runs, with 1,326 events and 601,888 attempts. **125 of the 132 held,** all kernel runs among them. None was void, and every forgery was noticed.

| Promise | Result |
|---|---|
| Survival, bytes in order | Held in all. |
| At most 1 s of added delay | Edge 14489001: 2 UDP flows were 1.003 and 1.026 s late after a gap of up to 900 ms. They send every 67 ms, and the guarantee asks for 50. |
| One backend, no stray packet | Held in all. |
| Reset within 2 s, also across an even split | Held wherever faults came one at a time. |
| An answer within 2 s | Edge 31907004: 3 UDP flows waited 2.9 to 5.3 s at full tables, probably for the limit on refusals to one network. Drill 14489005: one took 2.084 s after all forwarders were killed. 52361005: 2.040 s, for a reused tuple as a split ended. 83311007: 2.011 s, in a split beside a lagging site. |
| No refusal in a calm | Drills 31907000 and 60251007: with three sites, **a forwarder joined 119 and 138 ms before a site died,** and 97 and 53 attempts were refused in a calm. In the first, about 40 a second were refused to the end, some 14 s after the site's first return. Not traced. |
| New connections disturb no other; drains; the report's counts | Held in all. |

The drill's checker called 8 more runs broken. Seven have overlapping faults, where this judge allows 15 s:

| Drill | The drill's counts |
|---|---|
| 31907007 | 45 late resets, 2 late answers; the slowest reset took 4.1 s |
| 14489001 | 109 late resets (3.1 s), 4 late answers |
| 83311005 | 245 late resets (3.5 s), 4 late answers, 5 late connections |
| 60251001 | 138 late connections and 15 late answers (2.3 s); the examples follow the killing of all forwarders |
| 83311008 | 2 late connections |
| 77023002, 77023011 | Not kept. The check now prints these counts. |

In the eighth, edge 31907005, a silent connection across a split was reset 37 ms after the split ended, which this judge allows.

**Seven machines,** on Kestrel's links with 61,000 connections: a site was cut off for 5 s, and later another's machine lost power.

| | 8757464 | d97be6a, the same product as 0032376 |
|---|---|---|
| Attempts | 343,088 | 343,136 |
| Misrouted, wrongly reset, late resets, late answers | 0 | 0 |
| **Over 1 s late in the site loss,** after a router's gap of at most 300 ms | 7, up to 1.22 s | 9, up to 1.11 s |
| Over 1 s late in the cut, which this judge allows to stock TCP | 103, up to 1.43 s | 95, up to 1.42 s |
| Accepted as the power went, by a server that left no record, and reset in time | 2 | 6 |

The drill excuses the late ones of the site loss as TCP's back-off. The last row cannot be shown to have had one backend, so this judge faults it.

**After it,** the limit on UDP refusals was taken out. It allowed each /24 or /48 100 a second, so that forged datagrams could not come back
larger. But clients behind one NAT share a network, and a promise ranks above a reflection of at most twice the size.

## Once more, after two fixes

**Commit a342cf3,** which refuses every UDP client again (581c7e3) and serves a short queue in order (cca4414). Seeds 46817 (8 drills), 68443, 25939
and 91571 (11 each), each once, three runs at a time: 41 drills, 28 edges and 12 kernel runs, with 785 events and 355,994 attempts.
**80 of the 81 held,** all edges and kernel runs among them. None was void, and every forgery was noticed.

| Promise | Result |
|---|---|
| Survival, bytes in order | Held in all. |
| At most 1 s of added delay | Held in all. |
| One backend, no stray packet | Held in all. |
| Reset within 2 s, also across an even split | Held wherever faults came one at a time. |
| An answer within 2 s | **Drill 25939001: 6 attempts waited over 2 s** (the four printed: 2.06 to 2.19 s) when all forwarders were killed while a site lagged by 400 ms. All four runs of `storm_into_full_tables` held. |
| No refusal in a calm | Held in all. Neither fix was aimed at the refusals of 31907000 and 60251007, and those seeds were not run again. |
| New connections disturb no other; drains; the report's counts | Held in all. |

The drill's checker called 5 more runs broken, which this judge passed. Only the first one's records were kept.

| Drill | Faults | The drill's counts |
|---|---|---|
| 25939004 | One at a time | A silent connection across a 3.5 s split was reset 59 ms after the split ended. |
| 91571003 | One at a time | 1 late connection. Not traced. |
| 46817007 | Overlapping | 4 late connections, 10 late answers |
| 91571007 | Overlapping | 68 late resets |
| 91571010 | Overlapping | 1 late answer |

| The tests' changes since 84b51cc | |
|---|---|
| `AmplificationInAnOutage` is gone | **Looser,** with the limit that it tested: nothing bounds the bytes of UDP refusals in an outage now. The guarantees say up to twice. Its successor asks for 2,000 answers to 2,000 clients, with no host, over IPv4; the cases with no quorum and over IPv6 went. |
| `AShortQueueThatNeverEmptiesStarvesNobody` | New, so stricter. |
| The simulator's `check_calm` | Moved into a function, and the same. |

## The check of 0.2.0

Another tester listed the promises afresh, and added two workloads, four edges, the judging of drained sites and of weight 0, and kernel clients whose lines
take several segments. The older drills and edges are as they were for every seed. The check ran on three commits, since the product was fixed twice.

### What it found first

| Commit, seed | Runs | Held for this judge | Live connections reset, faults one at a time |
|---|---|---|---|
| 42abf9a, 730201 | 345 | 338 | 1, in drill 730201046 |
| e966f0b, 730301 | 228 | 218 | 12 in 3 runs, two of them the new edge |

Neither had a misrouted or stray packet. Two drills of 42abf9a on seven machines held, but for 7 and 5 connections whose server left no record.

**One cut reset live UDP flows.** They had tried the cut-off site first and opened through another, and the first site refused them 1.6 s after their first packet.
A scenario with many such flows had 13 to 27 resets in each of 8 runs, and none with 37c6271 or 0.1.0. 9baceb9 fixed it. After that, 120 more drills
with such flows and one cut, pause or crash each had no wrong reset.

**The waiting room trades late answers for late connections** when every forwarder is killed. It stays. Nine runs a side, on 7ddc7d4 or 21e562a against 37c6271:

| Beside | Run | Late connections in a run, now; before | Late answers in all, now; before |
|---|---|---|---|
| A lagging site | Arena 640229005 | 9 to 48; 0 or 1 | 14; 0 |
| A lagging site | Drill 640117025 | 1 to 5; 0 | 0; 0 |
| A dark site | Edge 640229023 | 4 to 15; 0 | 33; 101 |
| Nothing | Edge 640117022 | 0; 0 to 5 | 0; 0 |

These were seen before the last commit, and nothing has been aimed at them:

- **750 ms on the longest promised links has no margin.** In 4 of 17 runs of that edge, one or two connections were 1.005 to 1.042 s late. The drill excuses them. The last five runs held.
- **A drained site is not even a last resort.** In drill 640117010 two drains could not end while etcd was down, and the third site died. Nothing got through for 4.5 s, most likely for want of a route.
- With three sites, one came back from a cut just as etcd went down, and then another died. New connections were refused until etcd was back (arena 640117011).
- Two cuts or pauses of 900 to 950 ms, back to back, reset 190 and 1,016 live connections (crowds 640117032 and 640229028), as they did before.
- The worst times where faults overlapped were 18 s of delay (arena 730301019), a reset after 7.6 s (arena 730201071), and an answer after 7.9 s (drill 730201020).
- When every forwarder was killed beside a lagging site and a SYN flood, 35 answers took up to 2.75 s (arena 730201021).

### The result

**Commit 9baceb9,** seed 730401, each run once, three at a time on machines with eight cores: 180 drills, 72 workloads, 80 edges (five of each) and 18
kernel runs, with 4,249 events and 2.47 million attempts. None was void, and every forgery was noticed.

| Runs | Held for this judge | Held for the drill's checker |
|---|---|---|
| Faults one at a time | 232 of 241, all kernel runs among them | 215 of 223 |
| Faults overlap | 109 of 109, with its 15 s of grace | 86 of 109 |

Each cell has this judge's count with no grace, its worst time, and then the drill's count.

| Promise | One at a time | Overlapping |
|---|---|---|
| Never reset, bytes in order | Held; held | Held; held |
| At most 1 s of added delay | 926 in 7 runs, 1.76 s; 941 in 6 | 1,508 in 13 runs, 4.6 s; 1,541 in 9 |
| One backend, no stray packet | Held; held | Held; held |
| Reset within 2 s | Held; held | 4,346 in 6 runs, 4.6 s; the same |
| An answer within 2 s | 13 in 4 runs, 2.28 s; the same | 157 in 30 runs, 8.1 s; 117 in 17 |
| No refusal in a calm | Held; 2 in even split 730401069, besides those at full tables | Excused by this judge; 26 to 1,809 in each of 8 runs |
| Newcomers disturb nobody; drains; the report's counts | Held | Held |

Every miss where faults came one at a time. Harmless ones still run beside them, and the first four rows are such pairs.

| Run | Miss | Circumstances |
|---|---|---|
| Drills 730401113, 730401125 | 433 and 486 of about 1,060 connections late, up to 1.76 s; 7 answers, up to 2.19 s | Every forwarder was killed while etcd elected a leader. |
| Drills 730401013, 730401173 | 3 late, up to 1.05 s (the drill counts 4) | Every forwarder was killed while a site's membership lagged. |
| Drill 730401169 | 4 answers, up to 2.28 s | Every forwarder was killed in a SYN flood. |
| Drill 730401091 | 1 UDP flow, 1.15 s late | 1% loss, and its server's site was cut off for 700 ms. The drill excuses it. |
| Edge 730401069 | 2 answers after 2.05 s | **One even split.** Near its end a SYN on a reused tuple was held for 900 ms, and its server then turned it down. |
| Edges 730401017, 730401033 | 3 UDP flows late, up to 1.08 s | A gap of 900 ms. They send every 67 ms, and the guarantee asks for 50. The drill excuses them. |
| Drill 730401002, arena 730401005 | 1 UDP flow late in each, for the drill alone | A split of 900 ms, for which this judge allows more. |

Every run with overlapping faults that the drill calls broken, and one that refused in a calm:

| Run | The drill's counts | Circumstances |
|---|---|---|
| Crowd 730401012 | 4,049 late resets (3.4 s), 847 late (4.6 s), 1 late answer | Three sites. One died while all of another's forwarders were down. |
| Arena 730401033 | 116 late resets (2.7 s), 15 late, 78 late answers (8.1 s), 26 refused in a calm | Three sites. Every forwarder was killed beside a lagging site. Later one was restarted in order, 730 ms before a site died. Nearly all the late answers are UDP refusals. Not traced. |
| Drill 730401069 | 89 late resets (4.6 s), 6 late, 1 late answer | A site died as five split 2\|3. |
| Edge 730401011 | 81 late resets (3.6 s) | A site died 200 ms into an even split. |
| Drills 730401081, 730401117 | 620 late (2.4 s), 4 late answers | Every forwarder was killed in an election. |
| Five of `every_forwarder_killed_beside_a_dark_site` | 1,683 to 1,809 refused in a calm in each; 18 late, 12 late answers | The rebuild waits for the dark site's hosts, by design. |
| Edge 730401009 | 185 refused in a calm | Three sites. A forwarder crashed 2.5 s after a site's death, when etcd had only just come back. Ten more runs of it refused none. |
| Crowd 730401048, which held | 532 refused in a calm | Three sites. A forwarder crashed 1.2 s before a site's death. |
| Crowds 730401018, 730401030; arenas 730401057, 730401069; drills 730401000, 730401036, 730401075, 730401078, 730401099, 730401162, 730401174 | 11 late resets (3.0 s), 35 late, 21 late answers (3.6 s) in all | Not traced. |

**Seven machines,** twice: `real-links` at `--scale 0.002` with 2,300 UDP flows more, and 20 ms between any two machines, not Kestrel's links.
From outside, a site was cut off for 5 s, and then another's machine lost power.

| | Seed 730411 | Seed 730413 |
|---|---|---|
| Attempts | 353,581 | 353,550 |
| Misrouted, stray, wrongly reset, late, late resets, late answers | 0 | 0 |
| Worst added delay of a moved connection, reset and answer, s | 0.90, 1.40, 1.28 | 0.92, 1.37, 1.39 |
| Accepted as the power went, by a server that left no record, and reset in time | 0 | 7, which this judge faults |
| The drill's verdict | Held | Held |

## The checks of aea6e23 and b99f9ba

**Commit aea6e23,** by an earlier tester: 822 runs with over 3.6 million attempts, and one drill on seven machines, which held. No packet was misrouted and no byte wrong.
Of the first 472 runs, 325 of 346 held with single faults, and 96 of 126 with overlapping ones. All 33 upgrades from 0.1.0 held. It found wrong resets when a stall ran into an
even split, a drained site preferred over an undrained one, and strays to a suspect host. Each has since had a fix, but see below for the first. Two UDP flows were reset 50 ms after
a split ended (1 run of 350, not reproduced). When every forwarder was killed in an election, new UDP flows were answered after up to 2.64 s.

**Commit b99f9ba,** seeds 850100 to 850109 and 850200 to 850209, each run once, three at a time on machines with eight cores: 180 drills, 160 edges, 420 corners, 60 workloads,
100 upgrades from 0.1.0, 20 rollbacks to it, and 40 kernel runs, half of them upgrades. That is 980 runs, with 10,427 events and 7.2 million attempts.
**No packet was misrouted or stray, and no byte was wrong.** None was void, and every forgery was noticed. All rollbacks and kernel runs held, and 99 upgrades; the other refused one attempt 0.7 s after a site's return.

| | Faults one at a time, over harmless ones | Overlapping |
|---|---|---|
| Held for both this judge and the drill | 695 of 730 | 202 of 250 |
| Live connections reset | 0 | **7 in 3 runs;** the drill counts 1 in each of 2 others |
| Over 1 s of added delay, with no grace | 13 in 9 runs, up to 1.47 s; the drill counts 14 in 3 | 14 in 9, up to 2.07 s; 16 in 6 |
| Reset after 2 s | 2 in 1, 2.04 s | 206 in 5, up to 3.63 s |
| Answer after 2 s | 168 in 27, up to 3.21 s | 224 in 35, up to 7.10 s; 152 in 25 |

**A stall that runs into an even split still resets live connections,** and the drill's checker passes them (corners 850100011, 850208011, 850208025). With six sites, 40 ms links and
3,000 TCP connections, site 1 paused for 950 ms, and sites 0, 2 and 3 were split off 600 ms into the pause. In 30 runs of 30, 24 to 44 connections from sites 4 and 5 to site 1 were reset.
A split 100 ms into the pause reset 134 to 182; one 800 ms into it, or a pause of 400 ms, none. Version 0.1.0 does the same.

The drill's two are clients on their server's side of a cut that left it in a minority for seconds, reset before the router had moved them (850104003, 850202025). This judge allows that.

Misses that the guarantees did not cover:

| Run | Miss | Circumstances |
|---|---|---|
| 23 of 30 `every_forwarder_killed_in_an_election`, drill 850102001 | 157 answers, up to 3.21 s, where 2.7 was stated; 5 open connections late, up to 1.47 s | Every forwarder was killed in an election. |
| Corner 850203004 | 3 TCP answers, up to 2.29 s; 1 to 5 in 29 of 30 more runs | No fault: full tables, with routes shifting four times a second. Not traced. |
| Corner 850100003 | 1 connection, 1.04 s late | The only undrained site died. |
| Corner 850206012 | 2 connections late, for the drill | Of five sites, one lost its forwarders, and another paused 480 ms later. |

Lasting refusals came only where the guarantees say: beside a dead host, after the loss of every forwarder, or of one with three sites. Fourteen other runs refused 1 to 3 attempts in a calm, ten of them among reused tuples. Those were not traced.

## The check of e731f6b

Seeds 870104 to 870107, 870110, 870111 and 870114, each run once, three at a time on machines with eight cores: 228 drills, 192 edges, 238 corners, 72 workloads, 36 upgrades from 0.1.0,
12 rollbacks and 28 kernel runs. That is 806 runs, with 8,350 events and 5.6 million attempts. **No packet was misrouted, and no byte was wrong.** One packet strayed, among tuples that were reused after
a missed release (corner 870110007), as the guarantees allow. None was void, every forgery was noticed, and all upgrades, rollbacks and kernel runs held.

| | Faults one at a time, over harmless ones | Overlapping |
|---|---|---|
| Held for both this judge and the drill | 563 of 578 | 184 of 228 |
| Live connections reset | **1** | 438 in 3 runs |
| Over 1 s of added delay, with no grace | 10 in 8 runs, up to 1.13 s; the drill counts 3 in 3 | 30 in 10, up to 2.38 s; 21 in 4 |
| Reset after 2 s | 0 | 482 in 8, up to 3.56 s |
| Answer after 2 s | 1, 2.12 s | 190 in 40, up to 3.90 s; 131 in 22 |

The wrong resets were followed up with small scenarios. Version 0.1.0 has the first three too; the last was not tried on it. The drill's checker passes the first two.

| Found by | What happens | How often |
|---|---|---|
| Edge 870114031, **a single fault** | An isolated site resets TCP and UDP connections of any age, 50 to 150 ms after its cut ends. The router has brought them back, and their servers are in sites that it has yet to hear. It is now the corner `isolated_site_hears_its_neighbour_first`. | With two pairs of sites 160 ms apart and a router of 20 to 100 ms, 13 to 71 of 1,500 in 6 runs of 6. On Kestrel's links, 1 to 4 in 15 of 24. Never with a router of 100 ms or more (36 runs), or with 3 or 5 sites (18). |
| Corner 870107011, and 7 sweeps | A new UDP flow waits for a stalled site, an even split begins, and the flow is reset up to 350 ms after it opens, on its server's side. | 1 to 3 in 3 runs of 4, at 400 new flows a second. |
| Drill 870107022 | A minority is cut off for 900 ms, and then a site of the majority stalls for 950. The minority takes the two for one, and resets even that site's own players. | About half of that site's connections, in 4 runs of 4. |
| Drill 870110004 | A site's stall ran into its isolation, 1.24 s in all, as the guarantees allow. | 369 connections. |

**A lasting refusal that 0.1.0 does not have** (arena 870105003). Of three sites, one is isolated for 3.5 s, and meanwhile another loses power for 200 ms. In 9 runs of 16, about 1,100 attempts
were then refused in a calm, and with 0.1.0 none in 16. It was not traced.

**Aimed at what had changed.** `--sweeps` draws the first four rows, whose faults overlap. None of these runs had a misrouted or stray packet, or a wrong byte.

| Runs | Live connections reset | Late, by the drill's count |
|---|---|---|
| 104 of a stall that runs into an even split | The new UDP flows above. With the split under 170 ms into the stall, also up to 10 older UDP flows in 6 runs, and 1 TCP connection. The last check's scenario had none in 12 more runs. | 142 connections in 35 runs; 12 answers, up to 2.41 s |
| 52 with every forwarder killed beside a site whose membership lags | 0 | 183 in 14, up to 1.14 s; 2 answers, up to 2.26 s |
| 52 with every forwarder killed while etcd has no leader, and a third fault | 0 | 371 in 26; 337 answers, up to 3.93 s |
| 52 the same, with new hosts and lagging membership | 0 | 20,400 in 52, up to 5.5 s; 6,896 answers, up to 5.02 s |
| 8 in which tables grow to 255,000 votes, twice, through handovers and restarts | 0 | 0 |
| 8 with `--threads 3`, 355,000 votes, restarts, and no delay between sites | 0 | 0 |

In the last two a forwarder took up to 50 MiB of huge pages. Once the tables had shrunk, 3 forwarders of 30 still had 10 MiB, and the others none.

**Seven machines,** once: `real-links` at `--scale 0.002` with 2,000 UDP flows more, and 20 ms between any two. From outside, a site was cut off for 5 s, and then another's machine lost power.
It held, with 354,144 attempts. The worst added delay, reset and answer took 0.88, 1.32 and 1.31 s. This judge faults 10 connections that were accepted as the power went, by a server that left no record; all were reset in time.

## The check of f76c075

Seeds 890100 to 890105, 890108, 890109 and the same plus 100, each run once, three at a time on machines with eight cores: 72 drills, 128 edges, 120 corners, 16 sweeps, 48 workloads,
24 upgrades from 0.1.0, 8 rollbacks and 32 kernel runs. That is 448 runs, with 4,247 events and 3.2 million attempts.
**No packet was misrouted or stray, and no byte was wrong.** None was void, every forgery was noticed, and all upgrades, rollbacks and kernel runs held.

| | Faults one at a time, over harmless ones | Overlapping, with the sweeps |
|---|---|---|
| Held for both this judge and the drill | 308 of 320 | 95 of 128 |
| Live connections reset | **1** | **3 in 2 runs,** all new UDP flows as a stall ran into an even split |
| Over 1 s of added delay, with no grace | 7 in 7 runs, up to 1.07 s; the drill counts 3 in 3, one of 1.23 s | 3,588 in 12, up to 4.03 s; without the sweeps, 20 in 4, up to 1.24 s |
| Reset after 2 s | 0 | 58 in 1, up to 3.51 s |
| Answer after 2 s | 1, 2.15 s | 552 in 24, up to 4.35 s; without the sweeps, 52 in 17, up to 2.90 s |

**The one wrong reset with a single fault** (corner 890208014, `isolated_site_hears_its_neighbour_first`): a UDP flow first sent 170 ms before the isolation ended, opened 25 ms after that end, and was
reset 75 ms later. The drill's checker passes it. With 1,000 new UDP flows a second, 1 to 3 were reset so in 3 runs of 3: they opened through another site, and the router then took them to the returning one.
One such run of 0.1.0 reset 28, older ones among them. It was not traced.

This judge also faults refusals in a calm: 7 after every forwarder was killed in an election (corner 890204000), and 6,846 in 7 sweeps that add new hosts and lagging membership to that.

**Aimed at the two last fixes,** which both make an ingress wait longer: 201 more runs, beside version 0.1.0. No late reset or answer appeared that 0.1.0 lacks. The last four rows were not traced.

| Scenario | f76c075 | 0.1.0 |
|---|---|---|
| An isolated site returns, with two pairs of sites | No wrong reset in 15 runs; the one above in 8 of the corner | 5 to 71 in 9 of 9 |
| The same on Kestrel's links | None in 39; 1 or 2 connections late for the drill in 7 | 1 to 5 in 10 of 27; late in 5 |
| A short cut, then a stall | None in 15; 1 connection late | 176 to 198 in 5 of 9 |
| A stall, then an even split | None in 9 | 35 to 50 in 9 of 9 |
| 550 new UDP flows a second as a site dies or is isolated, in an even split, or with a death in an isolation | 84 of 84 held | 72 of 72 |
| A cut of 900 ms, then a site's death | 12 to 28 late answers in 9 of 9, up to 2.13 s | 13 to 21, up to 2.19 s |
| A site dies 200 ms into an even split (edge 890202011) | 33 to 53 late resets in 9 of 9, up to 3.52 s | 39 to 56, up to 4.42 s |
| **A site stalls for 700 ms, 500 ms into an even split** | 1 to 4 older connections, TCP too, reset on their server's side in 6 of 9 | 21 to 35 in 9 of 9 |
| **An even split of only 900 ms, 500 ms into a stall of 700** (arena 890100003, with other faults) | 1 to 4 live connections reset in 11 of 12. In the first run they were UDP flows that had waited for the stalled site, across the split. | 2 to 12 in 12 of 12 |

By reading, `ASiteThatStalledJustBeforeKeepsItsOwnSidesClients` is as strict as at b99f9ba again: its first line has the old 30% of UDP, router of 100 ms, timing and condition.
