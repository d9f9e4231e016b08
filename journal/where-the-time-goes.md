# Where the time of Kestrel's whole load goes

**Every figure here is from slow motion,** and the first table is from one virtual machine of 32 EPYC cores that also ran compilers and other tests. Times are by the drill's clock unless they
are called real, and a *core* is one CPU second in one of its seconds. Each of the fabric's machines is a process that may use one core.

    bench/phases.py run scenarios/whole/kestrel-whole.toml --slow auto --opening-per-s 2000000

The script samples every node's status and `/proc` twice a second, and ten times a second after the loss. So a node's own time in a phase is known to 0.25 s, or to 0.05 s.
It works from outside, which lets it measure an older build too. Sampling inside the drill would have needed a change for each new figure.

## The first table: before the work on speed

Commit 6ed565cc, seed 1, with 300 forwarders and 240 hosts. It carried 30.1 million connections, 1.5 million new a second and 38.7 Gbit/s. **The run was valid, and did not hold.**
Nobody was misrouted, wrongly reset, or refused in a calm. But 4,314 were late, 217 of them only with a FIN, three resets were late, and 578,106 were refused in the loss.

### Time and cores, beside the limit

| | Measured | Limit | How the limit is counted |
|---|--:|--:|---|
| Forwarders in a calm, cores | 171 | 15 | 38.9 million packets at 0.08 µs, 1.5 million connections at 2.5 µs, 0.01 µs for each idle one, and 333 passes a second at 75 µs on each |
| Agents in a calm | 83 | 12 | 38.9 million packets with their ACKs at 0.17 µs, 0.8 µs for each connection, and 333 passes at 50 µs |
| Forwarders in the two seconds after the loss | 235 | 16 | The calm's limit on 250 forwarders, and 4.2 million moved at 0.35 µs and 5.0 million lost at 0.8 µs |
| The lab in a calm | 150 | 12 | 0.25 µs for a packet with its ACK, and 1.7 µs for a connection |
| Real seconds for the 14 of the timed part | 317 | 17 | Those 39 cores on 32. The other work took three tenths of the machine. |
| Real seconds in all | 801 | About 40 | The same, with 15 s of opening and 5 s of final exchange |

The limits of single units are computed, from the cache lines, copies and authentication that each cannot do without. They leave out the kernel's
5 µs for each datagram, as if every datagram were full. The product is at nine times its limit.

### Phases

Seconds from the phase's beginning. The last four rows count from the loss of power.

| Phase | Of | Half | 90% | Last | Limit | Why the last were last |
|---|---|--:|--:|--:|--:|---|
| Start | Forwarders | 4.2 | 5.3 | 5.8 | About 1 | They waited: the lab starts a quarter at a time, and each needs several round trips to etcd. Over a third of the last tenth were in the site farthest from the others. |
| Start | Agents | 9.2 | 10.9 | 11.2 | About 2 | They waited for all forwarders to be seated, and then as above. |
| Opening | Connections | 7.8 | 13.8 | 15.4 | 15.3 | The lab offers 2 million a second. The fabric kept up, and refused none. |
| Finding the site suspect | Forwarders | 0.24 | 0.33 | 0.36 | 0.23 to 0.31 | Distance. Of the last 25, 23 were in the site that is 227 ms away, and they were no busier. The limit is 200 ms of silence and the way. |
| Finding it dead | Forwarders | 1.31 | 1.40 | 1.44 | 1.2 to 1.3 | Waiting: the rule is 1,150 ms of silence, and the others' word. Of the last 25, 22 were in the site farthest from the others. |
| Moving | Each moved connection's worst added delay | 0.06 | under 0.81 | 2.00 | Under 1 | TCP's back-off. The four that were listed lost a first try to the routers, and their next ones met full forwarders or came too late. |
| Resetting | Connections | 1.38 | under 1.53 | 2.06 | 1.2 to 1.35 | More work than cores. Two of the three late ones had their handshake on its way at the loss. |
| Newcomers again | Refusals | 1.18 | 1.76 | 2.38 | 0.3 | More work than cores: 568,000 were refused as `busy`. Openings fell to 0.3 million a second, and were back after 1.6 s. The limit is the time to avoid the dark hosts. |

| Single requests, ms | Typical | Slowest 1% | Worst | Limit of the typical one |
|---|--:|--:|--:|---|
| Connecting | 287 | 692 | 1,936 | 180, the round trip of the links to the server. The rest is the quorum and the rests. |
| A moved packet's delay in the fabric | 30 | 80 | 956 | Under 1, or 6 with rests of 3 ms at four nodes |
| A bystander's worst added delay | 8.8 | 17.8 | 2,471 | 3, as half a rest at two nodes |
| A reset | 1,384 | 1,532 | 2,059 | 1,250 |

### What the machines did

Percent of a node's core, as the mean over the nodes. *Sending* is all time in the kernel, nearly all of it for datagrams.

| Period | Forwarders: computing | Sending | Waiting | The busiest | Agents: computing | Sending | Waiting | The busiest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Start | 3 | 2 | 95 | 14 | 1 | 1 | 99 | 2 |
| Opening | 32 | 24 | 43 | 62 | 14 | 12 | 75 | 26 |
| Calm | 32 | 25 | 43 | 64 | 20 | 15 | 66 | 36 |
| First second of the loss | 60 | 31 | 9 | 94 | 25 | 16 | 59 | 45 |
| Second second | 63 | 34 | 3 | 100 | 23 | 15 | 62 | 42 |
| The four after | 47 | 27 | 26 | 82 | 23 | 15 | 62 | 39 |

**Disk takes none.** Tables and ledgers are in shared memory, and a node wrote under 5 KB a second, to its log. In the start the nodes wait for etcd and for each other.
Later they wait only in the rest between two passes, for the next packets. Slow motion hides any wait for a core.

### What it says

**The machines were busy, and there is no tail.** From 0.4 s to 1.6 s after the loss, the mean forwarder used a whole core. In the second second the least busy one used 0.93.
So spreading the work cannot help, and each must be given less. No function has over 3.1% of a forwarder.

1. The kernel has 44% of a calm forwarder, for datagrams that mostly stay within its site.
2. The loss's first second has 9.0 million local lookups, 3.9 million questions to witnesses and 3.3 million probes.
3. The datagrams that forwarders pass on for others go from 2.9 to 6.3 million a second, and stay there.
4. One function that loads an agent's holds has 13% of the agent.

CPU time reads too high, by the cold caches of 540 processes on 32 cores. In this run other tests' tracepoints also ran for each datagram, at about a tenth of the kernel's time.
The sampling and the control threads together took 1 to 2% of each node's core.

## The second table: after the first work on speed

Commit f9ff6903, seed 2, with the same load and nodes. It ran [on ten machines](kestrel-whole.md#in-slow-motion-on-ten-machines) of 8 cores, in columns, with a clock that was 14 times slower.
Their speeds differed by 1.7 times, and their hosts took 3 to 20% of their CPU. **So the costs compare only roughly with the first table's,** which also had other tests' tracepoints.

**The run was valid, and did not hold.** No answer was wrong, no reset late, and nobody refused in a calm. But 1,031 were late, 213 of them only with a FIN, and 135,171 were refused in the loss.

| | Measured | First table | Limit, counted as above |
|---|--:|--:|--:|
| Forwarders in a calm, cores | 138 | 171 | 15 |
| Agents in a calm | 70 | 83 | 12 |
| Forwarders in the two seconds after the loss | 197 | 235 | 16 |
| The lab in a calm, without the trunk between the machines | 125 | 150 | 12 |
| Real seconds for the timed part, on 80 cores | 196 | | 14 |
| Real seconds in all | 699 | | 40 |
| Memory, GB: forwarders; agents; lab | 39; 10; 32 | | |

The clock was fixed beforehand, so the machines were half idle.

| Phase, s | Half | 90% | Last | Why the last were last |
|---|--:|--:|--:|---|
| Start: forwarders | 5.3 | 6.2 | 6.8 | Waiting for etcd, as before. |
| Start: agents | 9.7 | 10.8 | 11.7 | The same. Of the last 24, 19 were in the farthest site. |
| Opening | 7.9 | 13.9 | 16.2 | The offered rate, and the machines' meeting. |
| Finding the site suspect | 0.29 | 0.31 | 0.36 | Distance: all of the last 25 were in the two sites farthest from it. |
| Finding it dead | 1.33 | 1.41 | 1.44 | Waiting for the others' word, in the farthest site. |
| Moving: worst added delay | 0.08 | 0.59 | 1.86 | Long links: 872 of the 1,031 late ones had moved to the two sites that lie farthest from the rest. They were not traced further. |
| Resetting | 1.38 | 1.45 | 1.96 | Not traced. 999 in 1,000 were done by 1.62 s. |
| Refusals | 1.04 | 1.52 | 2.22 | **A slower machine.** It made 72,000 of the 87,000 `busy` refusals. Openings were back after 0.6 s. |

| Single requests, ms | Typical | Slowest 1% | Worst |
|---|--:|--:|--:|
| Connecting | 291 | 451 | 1,931 |
| A moved packet's delay in the fabric | 34 | 94 | 5,202, untraced; no byte was that late |
| A bystander's worst added delay | 8.8 | 58 | 2,407 |
| A reset | 1,384 | 1,483 | 1,963 |

| Percent of a core | Forwarders: computing | Sending | Waiting | The busiest | Agents: computing | Sending | Waiting | The busiest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Start | 4 | 2 | 94 | 15 | 1 | 1 | 99 | 3 |
| Opening | 31 | 13 | 56 | 62 | 13 | 9 | 78 | 32 |
| Calm | 33 | 13 | 54 | 70 | 19 | 11 | 71 | 45 |
| First second of the loss | 63 | 18 | 20 | 99 | 31 | 10 | 59 | 58 |
| Second second | 58 | 19 | 23 | 102 | 28 | 11 | 61 | 51 |
| The four after | 47 | 15 | 38 | 88 | 22 | 12 | 66 | 46 |

Disk again took none: under 1 KB a second under load.

### What stands in the way

1. **The gain is all in sending.** A calm forwarder's own code still takes a third of its core, and nearly twice that in the loss. The product is at eight times its limit.
2. **There is now a tail.** The slowest machine's forwarders used 0.68 of a core in the calm and were full in the loss. The others used 0.40 to 0.50, and at most 0.85 on average. Nothing moves work off a forwarder that is slow but not starved.
3. **About 49,000 refusals are not for want of CPU.** They are `timeout` and `dead_host`, and the fast machines made nearly all of the `timeout` ones.
4. **The loss still makes much work.** Its first second has 8.5 million local lookups, 4.9 million questions to witnesses, and 15 million probes by forwarders and agents together.

## The third table: one machine again

Commit 27e18c35, seed 3101. The code is nearly the second table's, and the machine the first's. It also ran compilers, and its host took up to half of its CPU, so the clock was 47 times slower.

**The run was valid, and did not hold.** No answer was wrong, no reset late, and nobody refused in a calm. But 424 were late, 163 of them only with a FIN. In the loss 70,606 were refused.

| | Measured | Second table | Limit, counted as above |
|---|--:|--:|--:|
| Forwarders in a calm, cores | 140 | 138 | 15 |
| Agents in a calm | 75 | 70 | 12 |
| Forwarders in the two seconds after the loss | 200 | 197 | 16 |
| The lab in a calm | 116 | 125 | 12 |
| Real seconds: the timed part; in all | 665; 1,414 | | 17; 40 |
| Memory, GB: forwarders; agents; lab | 40; 11; 30 | 39; 10; 32 | |

| Phase, s | Half | 90% | Last | Why the last were last |
|---|--:|--:|--:|---|
| Start: forwarders | 3.9 | 5.2 | 5.2 | Waiting for etcd. |
| Start: agents | 9.2 | 10.8 | 11.3 | The same. |
| Opening | 7.9 | 13.9 | 15.5 | The offered rate. |
| Finding the site suspect | 0.25 | 0.27 | 0.35 | Distance: all of the last 25 were in the site farthest from it. |
| Finding it dead | 1.32 | 1.39 | 1.42 | Waiting for the others' word, in the farthest site. |
| Moving: worst added delay | 0.08 | 0.60 | 1.87 | TCP's timers. The four that were listed were lobby connections that lost one try to the router. |
| Resetting | 1.37 | 1.43 | 2.00 | Not traced. 999 in 1,000 were done by 1.46 s. |
| Refusals | 0.84 | 1.38 | 1.80 | Their deadline of 850 ms: [most had a host in the lost site](newcomers-in-the-storm.md#those-whose-host-is-lost). |

| Single requests, ms | Typical | Slowest 1% | Worst |
|---|--:|--:|--:|
| Connecting | 293 | 436 | 1,782 |
| A moved packet's delay in the fabric | 31 | 75 | 4,772 |
| A bystander's worst added delay | 11 | 38 | 561 |
| A reset | 1,368 | 1,450 | 1,996 |

| Percent of a core | Forwarders: computing | Sending | Waiting | The busiest | Agents: computing | Sending | Waiting | The busiest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Start | 4 | 3 | 94 | 16 | 1 | 1 | 98 | 3 |
| Opening | 32 | 15 | 54 | 50 | 14 | 10 | 76 | 25 |
| Calm | 32 | 15 | 53 | 52 | 19 | 12 | 69 | 33 |
| First second of the loss | 61 | 20 | 18 | 88 | 32 | 12 | 56 | 47 |
| Second second | 57 | 22 | 21 | 95 | 29 | 12 | 59 | 45 |
| The four after | 46 | 16 | 38 | 69 | 23 | 13 | 64 | 38 |

**With no slower machine, no forwarder was full for a whole second,** and there were half as many late and refused. The storm's profile is flat: no function adds over 4% of a calm second, and the largest are the
copying, decoding and sealing of relayed bytes. The agents' guards of young clients were 15% of an agent in the first second.

## The fourth table: 1,200 forwarders, void

This is [run 28](kestrel-whole.md#kestrels-own-fleet), on twenty machines. **It was void, since one machine lost half of its CPU.** So its worst cases say nothing of the product, and its means only a little.

| | Measured | Third table | Limit, counted as above |
|---|--:|--:|--:|
| Forwarders in a calm, cores | 350 | 140 | 37 |
| Agents in a calm | 84 | 75 | 12 |
| Forwarders in the two seconds after the loss | 590 | 200 | 35 |
| The lab in a calm, without the trunk | 180 | 116 | 12 |
| Real seconds, on 160 cores: the timed part; in all | 196; 896 | | |
| Memory, GB: forwarders; agents; lab | 85; 12; 35 | 40; 11; 30 | |

| Phase, s | Half | 90% | Last |
|---|--:|--:|--:|
| Start: forwarders | 6.0 | 7.1 | 7.8 |
| Start: agents | 12.7 | 13.4 | 14.1 |
| Opening | 8.0 | 14.0 | 17.0 |
| Finding the site suspect | 0.27 | 0.33 | 0.47 |
| Finding it dead | 1.33 | 1.40 | 1.70 |
| Moving: worst added delay | 0.10 | 0.75 | 22.6 |
| Resetting | 1.34 | 1.42 | 14.0 |

| Percent of a core | Forwarders: computing | Sending | Waiting | The busiest | Agents: computing | Sending | Waiting | The busiest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calm | 16 | 13 | 71 | 43 | 21 | 14 | 65 | 42 |
| First second of the loss | 34 | 28 | 38 | 77 | 38 | 15 | 47 | 63 |
| Second second | 31 | 24 | 45 | 73 | 31 | 14 | 55 | 56 |
| The four after | 41 | 27 | 32 | 92 | 31 | 14 | 55 | 56 |

**Four times the forwarders take two and a half times the CPU,** and three times as much in the loss. So each has only 0.2 of a core more to spare then. The median handshake took 287 ms, and the median reset 1,343.

## The fifth and sixth tables: the release

These are [runs 29 and 30](kestrel-whole.md#the-release-on-both-fleets), on the same ten machines of 8 cores. Both were valid, and neither held.

| | 1,200 forwarders | Its limit | 300 forwarders | Its limit |
|---|--:|--:|--:|--:|
| Forwarders in a calm, cores | 355 | 37 | 168 | 15 |
| Agents in a calm | 86 | 12 | 78 | 12 |
| Forwarders in the two seconds after the loss | 569 | 35 | 220 | 16 |
| The lab in a calm | 170 | 12 | 130 | 12 |
| Real seconds on 80 cores: the timed part; in all | 392; 1,437 | 14; 40 | 280; 975 | 14; 40 |
| Memory, GB: forwarders; agents; lab | 65; 12; 32 | | 41; 12; 31 | |

| Phase, s: half; 90%; last | 1,200 | 300 | Why the last were last |
|---|--:|--:|---|
| Start: forwarders | 5.7; 6.9; 7.2 | 5.3; 6.2; 6.6 | Waiting for etcd. Two fifths of the last tenth were in the farthest site. |
| Start: agents | 12.1; 13.3; 14.5 | 9.7; 10.9; 12.0 | The same, with 20 of the last 24 there. |
| Opening | 7.9; 13.9; 16.0 | 7.9; 13.9; 16.1 | The offered rate. |
| Finding the site suspect | 0.28; 0.33; 0.38 | 0.26; 0.31; 0.35 | Distance from it. |
| Finding it dead | 1.33; 1.40; 1.44 | 1.35; 1.40; 1.58 | Waiting for the others' word. Of the 300, the last were also the fullest. |
| Moving: worst added delay | 0.07; 0.60; 1.33 | 0.09; 0.64; 1.61 | TCP's timers on the longest links, and with 300 also full forwarders. |
| Resetting | 1.35; 1.42; 1.82 | 1.40; 1.64; 2.99 | With 300, more work than cores. |
| Refusals | 0.84; 1.08; 1.70 | 1.62; 2.52; 6.00 | With 1,200, nine tenths were `timeout` or `dead_host`. With 300, a slower machine. |

| Single requests, ms: typical; slowest 1%; worst | 1,200 | 300 |
|---|--:|--:|
| Connecting | 281; 418; 1,803 | 287; 872; 1,952 |
| A moved packet's delay in the fabric | 23; 55; 4,368 | 32; 350; 6,395 |
| A bystander's worst added delay | 7.8; 25; 154 | 8.3; 41; 1,459 |
| A reset | 1,352; 1,434; 1,825 | 1,401; 2,212; 2,992 |

No byte was as late as that worst moved packet, whose cause is still not traced.

| Percent of a core: computing; sending; waiting; the busiest | 1,200: forwarders | Agents | 300: forwarders | Agents |
|---|--:|--:|--:|--:|
| Opening | 15; 14; 71; 40 | 16; 13; 71; 36 | 32; 22; 46; 70 | 14; 11; 75; 34 |
| Calm | 16; 13; 71; 42 | 21; 14; 65; 44 | 34; 21; 45; 76 | 19; 13; 68; 46 |
| First second of the loss | 35; 27; 38; 80 | 41; 16; 43; 70 | 62; 25; 13; 104 | 37; 13; 51; 71 |
| Second second | 29; 23; 48; 68 | 31; 17; 51; 61 | 61; 27; 12; 107 | 27; 13; 60; 57 |
| The four after | 24; 19; 57; 58 | 26; 17; 57; 53 | 49; 24; 28; 101 | 22; 14; 64; 52 |

Disk took under 5 KB a second on a node. Waiting is the rest between passes.

### What stands in the way now

1. **With 1,200 no node is full, and more cores would cure nothing.** What is late is a second lost segment, mostly a FIN, on a link of 343 ms.
2. **With 300 the machines are busy, and the slowest is the tail.** By machine, the calm took 0.46 to 0.70 of a core, and the `busy` refusals were 1,500 to 245,000. A loss still nearly doubles a forwarder's own code.
3. **The product is at nine times its limit in a calm,** with a flat profile. [What would lower that](cost-at-a-tenth.md#not-built) needs new formats, or fewer copies.
