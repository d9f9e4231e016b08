# Running Kestrel whole

## The question for more machines

One machine of 32 cores carries 7% of Kestrel, and refuses millions at 10%. So it cannot say what breaks at 30 million connections. Only more machines can answer these:

1. Do columns keep a connection's traffic on one machine when there are more than six of them, and what does a column of 560,000 connections cost in cores and in traffic between machines?
   Sixteen machines of 8 cores with three tenths of Kestrel give each the load that it would have in the whole, and so are the fewest that can size the whole run.
2. What breaks first in the whole scenario, through the loss of a site? That takes 40 to 50 such machines, as the first answer decides.

## What makes a run void

This was decided before the first run. A run is void if the drill says so, since it could not offer the load or its own network lost packets, or if a machine was lost.
A machine that fails `scripts/vet-machines` is replaced once; if it has to stay, the run says so. Every run is listed.

## Nine million on sixteen columns

All three runs are of commit 52274f5e, before this release's work on cost, with 96 forwarders, 96 hosts and the trunk. **All three were void.** None had a second server or a wrong refusal.
Half of the machines failed the vetting for stolen time, and which half changed within two minutes. We added eight and gave back eight of the nine worst, and four unfit ones stayed.

| Run | Setting | Why void | Refused in a calm | Late | Resets late | Hung |
|---|---|---|--:|--:|--:|--:|
| 1 | One client thread, default rests | The client threads fell behind | 5.9 million | 14.2 million | 1.0 million | 34,169 |
| 2 | Two client threads, `batch_ms = 2` | Packets lost between machines | 12.4 million | 6.5 million | 1.1 million | 0 |
| 3 | The same, reading every node's counters each second | Packets late between machines | 3.9 million | 653,000 | 549,000 | 0 |

Columns do what they should: in a calm a machine sent 105 to 150 Mbit/s. A column of 560,000 took 2.0 cores of forwarders, 1.0 of agents, 2.1 of lab and 0.9 for the machine's own tunnel and services.
That is four fifths of a machine whose host takes another 5 to 10%, so nodes often waited 200 ms for a core. The product made much more of those stalls than it had to:

- **Stalls moved traffic.** In run 2 the traffic between machines rose to 2,300 Mbit/s each with no fault, and stayed there for 25 s, while 97% of new connections were refused. Our first guess was the change of weight in the second when it began. In run 3 it began a second before any change.
- **Each forwarder called 20 to 40 paths broken, all the time,** on a network that lost nothing. By reading, the check fed itself: its answers went by relays, whose pings had no traffic to return on.
- **Bursts of 900,000 packets a second were looked up and passed on.** We blamed hosts that had stalled. The whole runs below showed the real cause.
- **The loss itself** made 3.8 million local lookups a second, and 1.1 Gbit/s from each machine for four seconds.

So 48 such columns would not have held either, and the whole run waited for fixes to these.

## The whole scenario on fifty columns

These had 300 forwarders and 300 hosts, and Kestrel's own traffic, links and events. Only 22 of the 50 machines passed the vetting. We replaced none, against our rule, since fitness had not lasted before.

| Run | Commit | Setting | Result |
|---|---|---|---|
| 4 | 3888e789 | Six copies, `batch_ms = 2`, opening 1.5 million a second | **Void.** It collapsed with about 13 million open, and had not recovered five minutes later. |
| 5 | 3888e789 | Three copies, `batch_ms = 5`, opening 1 million a second | **Void.** It collapsed with about 7 million open, on machines that had been half idle. |

No path was called broken in the calm any more. The counters of run 5 show what breaks first:

| Second of the opening | 3 | 5 | 7 | 9 | 11 | 41 |
|---|--:|--:|--:|--:|--:|--:|
| Nodes that were not ready | 0 | 4 | 12 | 121 | 183 | 179 |
| Players' packets that missed their ingress's cache | 0% | 2% | 28% | 81% | 72% | 66% |
| Mbit/s from each machine | 79 | 95 | 411 | 964 | 1,099 | 1,453 |

One machine lost up to five of its eight cores to its host. **A forwarder that has stalled lowers its route for a moment, and the router then hashes its whole site's players anew,** twice.
Every packet of that site misses its cache and takes three more hops. In columns, each also changes machines. That load stalls other forwarders, which lower their routes in turn.
The more forwarders a site has, the likelier one stall is, and the more it moves.

That leaves a third question for fifty machines: is this the cause, and what breaks after it? A router with `ecmp = "resilient"` moves only the stalled forwarder's own players.
Such a run is easier than Kestrel's scenario, which has the rehashing router, and does not count as that.

## With a resilient router

Run 6 is of commit 152ebca5, with three copies, `batch_ms = 4` and `ecmp = "resilient"`. Of 50 new machines 30 were fit. We left out the two worst, and gave the monitors four of the best, so three things changed beside the router: those two, and the cheaper storm.
**It reached the whole load and did not collapse:** 30.0 million connections, 1.5 million new a second and 37.7 Gbit/s, on 288 forwarders and 288 hosts. Seven forwarders lowered their routes at once at one point, and nothing followed.
**It was void, and far from holding.** One in a hundred of the players' packets was 135 ms late between machines, and the worst machine lost up to 4 of its 8 cores.

| | |
|---|--:|
| Misrouted, doubled, wrongly refused | 0 |
| Broken, of 105 million opened; the four that were listed hung | 10 |
| Refused in a calm, of 126 million | 18.4 million |
| Over 1 s late | 5.6 million |
| Not answered in 2 s | 1.1 million |
| Resets later than 2 s: nearly all, with a median of 4.7 s | 4.8 million |
| Cores: forwarders, agents, lab | 85, 55, 93 |
| Peak memory, GB: forwarders, agents | 60, 22 |
| Mbit/s from each machine: calm, in the loss, after it | 175, 820, 430 |

What breaks, in order:

1. **A stall must not change the routers' set of forwarders.** This is the only collapse that we saw, and nothing else can be judged with Kestrel's own router until it is mended.
2. **A slow column refuses players everywhere.** Its homes shed 170,000 to 300,000 proposals a second, and ingresses ran 230,000 rounds a second by themselves. A tenth of new connections were refused with no fault.
3. **The storm feeds itself once resets are late.** Local lookups stayed at 5 to 8 million a second for five seconds, and 31 million probes went to 4.8 million clients.
4. **Agents take two fifths of the product's cores.** Their two hottest functions are those that load the holds.

## After the fixes for stalls, refusals and the storm

**The question.** Each fix was shown in virtual time, or on a few cores. Do they end the collapse and the calm refusals on machines that really lose their cores, with Kestrel's rehashing router, and are the resets then in time?
One machine has neither the stalls of separate columns nor a narrow network between them. Sixteen columns with three tenths of Kestrel showed all three faults in runs 1 to 3, so they can answer; the whole run waits until they hold or nearly do.
We take eighteen machines and leave out the two that the vetting ranks worst. The same runs try a longer `trunk_gap_us`, since a machine's own network took 1.1 cores for 17,000 datagrams a second.

Both runs had six copies, the rehashing router, `batch_ms = 4` and `trunk_gap_us = 250`. They are of commit 346365fc with the first fix for refusals in a stall. Eight of the eighteen machines were fit.

| Run | Columns | Connections | Verdict | Refused in a calm | Late | Resets late | Median reset | Cores: forwarders, agents, lab |
|---|--:|--:|---|--:|--:|--:|--:|---|
| 7 | 16 | 9.1 million | **Void:** packets late between machines | 237,000 | 465,000 | 211,000 | 1,466 ms | 22, 13, 28 |
| 8 | 14 | 6.7 million | Valid, and broken | 0 | 516 | 9 | 1,401 ms | 17, 10, 22 |

Neither collapsed, no forwarder lowered its route, and nobody was misrouted or hung. A lost client cost 1.0 to 1.2 probes, where run 6 had 6.4. A machine's own network fell to 0.5 cores.
In run 7 two machines lost 1.5 and 2.3 cores to their hosts on average, though one of them had passed the vetting. Run 8 left those out, and gave each column a sixth less.
What is left is the two seconds after the loss, in which the forwarders' CPU doubles.

**The next question:** does the whole hold with run 8's load on each column? That takes 64 columns. We ask for 70 machines, so that the worst can be left out, and take what can be had.

We got all 70, of which 29 were fit, and gave back the ten worst. Both runs are of commit d4a42d6d with the same fix. **Both are void: their clocks never started,** since we stop a run whose standing connections are not all open after 85 s.

| Run | Columns | Copies | What happened |
|---|--:|--:|---|
| 9 | 60 | 6 | Two columns stayed short of their share. Nine machines lost 1.9 to 3.4 cores to their hosts throughout, and two of those had passed the vetting. |
| 10 | 51, without those nine | 3 | Fifty columns opened theirs within 29 s, at 1.3 million a second. One machine needed twice the others' CPU for the lab's own work, was full, and stopped at 94%. |

Nothing collapsed and nothing spread: in run 10 the full column served its open connections and refused new ones, and the others hardly noticed.
Our wrong guess was that the mean machine sizes the run. The slowest of sixty does, and the vetting does not find it. So a column must carry less than 470,000 connections here.

Runs 7 to 10 also had a fault of that unfinished fix: a prolonged round's timer lay in the past, so it spun. That was much of the forwarders' CPU in the second second after the loss.

**The next question:** without the spin, and with a column light enough for the slowest machines, does the whole hold? In run 10 the slowest was full at 550,000 before any loss, and a loss adds two fifths. So a column gets about 385,000, which takes 78.
We ask for 84, and give back the six worst. The vetting predicts stolen time poorly, so if the first run has starved machines, a second leaves those out too.

Of the 84, 57 were fit. Both runs are of commit ac394a41, with the rehashing router. Both reached 30 million connections, 1.5 million new a second and 39 Gbit/s, and went through the loss. **Both are void.**

| | Run 11 | Run 12 |
|---|--:|--:|
| Columns; copies | 78; 6 | 74; 3 |
| `batch_ms`; `trunk_gap_us` | 4; 120 | 6; 150 |
| Why void | 494,000 packets lost between machines | The relay's p99 was 53 ms late, and 50 is allowed. |
| Misrouted, doubled | 0 | 0 |
| Broken; those that were listed hung | 18,891 | 0 |
| Young connections lost | 144 | 0 |
| Refused in a calm, of 124 million | 5.0 million | 530,000 |
| Of those, not counted as `busy` (`wrong_refusals`) | 13,157 | 0 |
| Over 1 s late | 2.0 million | 227,000 |
| Not answered in 2 s | 502,000 | 24,000 |
| Resets later than 2 s, of 5.0 million; the median | 2.1 million; 1,778 ms | 1.1 million; 1,843 ms |
| Cores: forwarders, agents, lab | 137, 52, 137 | 104, 61, 119 |
| Peak memory, GB: forwarders, agents | 80, 31 | 57, 28 |

**Run 11 found one more loop.** One machine lost five cores while the connections opened, and its network became congested. It stayed so after the cores came back: it sent five times as much as the others, and the fabric held 6,000 to 8,000 paths broken.
The liveness channel carried twenty times as much as in run 12. Run 12 left out that machine and three more.

Run 12 refused nobody in the 29 s before the loss. Half of its calm refusals came while the standing connections opened, and half in the eight seconds after the loss. What breaks next:

1. **A congested machine is kept so** by the fabric's reactions to loss.
2. **The resets begin later in a large fabric:** a median of 1.8 s, against 1.4 s on 14 columns. The logs suggest that the verdict itself is 300 ms later.
3. **More columns make each less efficient.** A forwarder has more peers and sends smaller datagrams, so 74 columns take 5.4 core-µs for a connection-second where 14 took 4.0. A column with a seventh less load was no less busy.
4. **Moving the dead site's votes** brings a second wave of probes and refusals, five seconds after the loss.

## Real links, and a real loss of power

**The question.** Every large run so far had emulated links, and a loss that the lab carried out itself. Do the promises hold for three million connections when the delays between sites are real, and a site's machines really fall silent?
One machine cannot show that, and columns cannot either. The smallest fleet that can has two machines of 6 cores for each site, and eight of 4 cores for the players, so that none sends more than 0.7 Gbit/s.
The scenario is a tenth of Kestrel without its lag of membership, which needs emulated links. One run has the loss of power, and one a cut of 5 s. A run is void by the drill's own rules, or if its fault is not seen.

All three runs are of commit 9164dc86, with 24 forwarders, 24 hosts and `batch_ms = 3`.

| Run | Machines | Fault | Verdict | What happened |
|---|--:|---|---|---|
| 13 | 20 | A cut | **Void:** the load tools were behind | Machines sent up to 1.6 Gbit/s and lost packets. Nobody was misrouted, 1.4 million were late, 231,000 were refused in a calm, and 2 hung from before the fault. We did not trace those two. |
| 14 | 36 | A loss of power | Valid, and broken by lateness | Nobody was misrouted, hung or refused in a calm. The last of 503,161 resets came after 1,770 ms. Of 12.3 million, 6,654 were late and 150 waited over 2 s for an answer. |
| 15 | 36 | A cut | **Void:** its clock never started | One players' machine lost half of its cores to its host, and opened only 99% of its share. |

Our wrong guess was the traffic. We had counted the players' packets once, but in this layout most of them cross between machines twice, and the replies once more. Four machines a site and twelve for the players brought each to 0.4 Gbit/s.
Run 14's machines were hardly busy, but several lost one or two cores to their hosts, and the unanswered connections that were listed all began before the fault. A real cut at this size has no valid run.

## The release, in columns

**The question.** The last valid run in columns had the spinning timer, and the fix for congested machines has only been simulated. What does the release carry through a loss when each column has room, with 350,000 connections?
Three tenths of Kestrel then takes 26 columns, so we ask for 30 machines. The whole is run again only if this has no calm refusal and no late reset, since it would otherwise only repeat run 12.

Of the 30 machines 17 were fit. Both runs are of commit 9164dc86, with six copies and `trunk_gap_us = 150`. **Both are void, so the question stays open, and we did not run the whole again.**

| Run | Columns | Connections | What happened |
|---|--:|--:|---|
| 16 | 25 | 9.0 million | Its clock never started. Four machines were losing three or four cores to their hosts, and one of them opened only 93% of its share. |
| 17 | 21, without those four | 6.0 million | The load tools were behind. Two other machines now lost 3.6 and 4.2 cores on average. The vetting had ranked them second and fifth best, so we had given them monitors. |

Run 17 misrouted nobody, but 1.9 million were refused in a calm, 819,000 were late, and 3,424 still hung at the end. The dead site got its verdict only after six seconds, and the median reset took 4.4 s.
That fits the known issue of starved monitors, though we did not trace it. The hung connections cannot be told apart from the lab's own lateness, which reached 7 s on those machines.
Our wrong guess was that leaving out one run's starved machines would clean the next. The stolen time moves between machines within minutes.

**Where it stands.** The largest valid run is still run 8. To go further needs machines whose cores are their own, or a fabric that takes a slow forwarder's shards and monitor's duty away from it. The second changes the protocol.

## In slow motion

Every run here is [in slow motion](slow-motion.md), with the files of `scenarios/whole/`. A tenth has a tenth of the load, the forwarders and the hosts, so each node has its load of the whole.
The machine ran compilers too, and in runs 19 to 24 its host took 30 to 70% of its CPU. That made the same work read up to half dearer from one minute to the next. None was void, and **none held.**
None had a wrong answer or a hang.

| Run | Scenario | Commit | Clock | Late; only a FIN | Resets late; the last, ms | Refused: in the fault; in a calm | Other |
|---|---|---|--:|--:|--:|--:|---|
| 18 | The whole | 6ed565cc | 23 | 4,314; 217 | 3; 2,059 | 578,106; 0 | [Where its time went](where-the-time-goes.md) |
| 19 | A tenth, three copies | c83e2779 | 30 | 232; 11 | 0; 1,869 | 5,612; 0 | No forwarder was quite full. |
| 20 | A tenth, UDP | c83e2779 | 24 | 231; 22 | 0; 1,993 | 14,457; 0 | One new flow had its answer after 2,025 ms. The median reset is 250 ms later than TCP's. |
| 21 | A tenth, one neighbour | c83e2779 | 30 | 17,404; 1,417 | 72,907; 2,861 | 102,102; 8,101 | Two attempts were answered late. The neighbour's load doubles, and it was full for three seconds. |
| 22 | A tenth, a cut | c83e2779 | 29 | 2,076; 230 | 0; 1,995 | 25,787; 83,909 | The calm refusals were at [the site's return](return-after-a-cut.md). |
| 23 | A fiftieth, a cut, for a profile | c83e2779 | 4 | 2,222; 115 | 119; 2,086 | 6,453; 9 | The clock was too fast for the machine's stalls. |
| 24 | A tenth, a cut, with the wait at the return | After 5117f2cf | 9 | 1,443; 139 | 0; 2,059 | 20,815; 0 | |

Four more tenths ended at their start, because a compiler cache had given the build an object of other sources.

**`--slow auto` suits the whole load better than a tenth on such a machine.** It waits out every stall of every core. Run 22 took 878 real seconds, and run 24 with a fixed clock 404.

## In slow motion on ten machines

**The question.** After the work on lateness, the storm, the datagrams within a site and the votes' memory, does the whole load hold, and where does its time go now?
The one machine was losing 60% of its CPU to its host, and a single borrowed one has too little memory. Ten of 8 cores are the fewest that have the memory, and give each site
a whole number of forwarders and hosts in each column. There is one run, on a fresh seed, with a clock that is 14 times slower, for 40 core-hours at most. It is void by the drill's own rules.

**Run 25,** of commit f9ff6903 and seed 2, was valid and did not hold: 1,031 were late, 213 of them only with a FIN, and 135,171 were refused in the loss. No answer was wrong, no reset was late, and nobody was refused in a calm.
[Its table](where-the-time-goes.md#the-second-table-after-the-first-work-on-speed) has the rest. It took 33 core-hours, seven of them for a first set of machines that was given back unused.

## The whole on one machine again, and tenths on steady cores

None of these was void, and none had a wrong answer. [The storm's newcomers](newcomers-in-the-storm.md) has the tenths on twelve forwarders, and the smaller trials.

| Run | Scenario | Commit | Clock | Late; only a FIN | Resets late; the last, ms | Refused: in the fault; in a calm | Verdict |
|---|---|---|--:|--:|--:|--:|---|
| 26 | The whole, seed 3101 | 27e18c35 | 47 | 424; 163 | 0; 1,996 | 70,606; 0 | Broken by lateness. [Its table](where-the-time-goes.md#the-third-table-one-machine-again) |
| 27 | A tenth, one neighbour | 27e18c35, with the longer line | 2 | 0; 0 | 0; 1,733 | 6,441; 0 | **Held** |

**One neighbour is a matter of cores.** Run 27 had an idle machine, on which a calm forwarder used 0.28 of a core, and the neighbour's 0.67 in the loss. Run 21 had a starved one, where the calm
took 0.56. The neighbour gets every moved player's lookup and twice its packets, which is 2.4 times its calm. So it needs a calm of under 0.4, and the same work must not be twice as dear.

**A cut is a slow router.** In run 24 the cut-off site drew its players until it had missed the others for 200 ms and lowered its route, and only then did the router begin. The four late
connections that were listed lost a first try to the cut, and two of them their resend 360 and 420 ms into it. No forwarder there can pass a packet on. To lower the route sooner would
move a site's players at every short stall, which [collapsed runs 4 and 5](#the-whole-scenario-on-fifty-columns). We did not try it.

## Kestrel's own fleet

**The question.** Do 1,200 forwarders carry the whole load through the loss, and where does their time go? Run 26 took 82 of the machine's 125 GB, which leaves no room for 900 more forwarders beside its other work.
Twenty machines of 8 cores give each column two hosts in every site, and let the clock be twelve times slower. There is one run, for 60 core-hours at most. It is void by the drill's own rules.

**Run 28 was void:** the lab's links dropped 17 million datagrams. It had seed 3102, a clock that was 14 times slower, and commit bf1b10fc with [the longer line](newcomers-in-the-storm.md#those-who-stand-in-line). It took 46 core-hours.
One machine lost 52% of its CPU to its host, where the others lost 1 to 22% and were idle for over half of the time. We had not vetted them, and there was no time for a second run.

Nobody was misrouted, wrongly reset or left hanging. But 1.4 million were late, 153,000 resets were late, and 858,000 were refused, 546,000 of them in a calm. The slow machine's own players made 190,000 of those refusals.
[Its table](where-the-time-goes.md#the-fourth-table-1200-forwarders-void) shows the costs all the same. From the third second after the loss, local lookups rose to 18 million a second, so routes were moving.
We take that for the slow machine's forwarders lowering their routes, and the routers hashing whole sites anew. It was not traced.

## The release, on both fleets

**The question.** Run 28 left it open whether 1,200 forwarders carry the whole load through the loss. They need 134 GB, and one machine has 125. Ten machines of 8 cores are the fewest that
have that memory with room to spare, and give each column a whole number of forwarders and hosts. We ask for twelve, vet them, and give back the worst two. The clock is 28 times slower, which gives
each machine the margin that run 28's had. A second void run would be the last of this kind.

The same machines then run 300 forwarders once, with a clock that is 16 times slower, since no valid run of the whole has had the code that is to be released.
Both together may take 80 core-hours. A run is void by the drill's own rules.

Four of the twelve machines passed the vetting. Both runs were valid, and **neither held.** Nobody was misrouted, wrongly reset or left hanging. They took 56 core-hours together.

| Run | Forwarders | Commit; seed | Clock | Late; only a FIN | Resets late; the last, ms | Refused: in all; in a calm |
|---|--:|---|--:|--:|--:|--:|
| 29 | 1,200 | 54476949; 4101 | 28 | 80; 67 | 0; 1,825 | 65,827; 0 |
| 30 | 300 | 018ee705's nodes and lab; 4102 | 20 | 12,312; 1,340 | 118,430; 2,992 | 601,207; 26,345 |

We gave run 30 a clock of 20 in place of 16, since the hosts had taken 9 to 55% of the CPU that the machines wanted in run 29. In run 30 they took 4 to 67%.

**Run 29 answers the question:** Kestrel's own fleet carries the load with no node full, and misses only by 80 late connections. The four that were listed had moved to the site that is
343 ms from their server, as in [the twin](one-shut-window.md). It took 110 GB, where run 28 took 134, so it might just have fitted one machine.

**Run 30 is the worst valid run since the first.** Its forwarders used 0.55 of a core in the calm, against 0.46 and 0.47 in runs 25 and 26. [The tables](where-the-time-goes.md#the-fifth-and-sixth-tables-the-release) show two causes, which one run cannot weigh.

1. One machine's forwarders used 0.70 in the calm, and made two thirds of the `busy` refusals. Nothing takes work from a forwarder that is slow but not starved.
2. Sending took 0.21 of a core, where it had taken 0.13 to 0.15. Since run 26 a calm forwarder does without the grid, and flushes before each rest. [Timed apart,](grid.md#only-when-short-of-cpu) those cost 15% and 4%.

Not run at the whole size: three seeds of one build, the four variants, and real time.
