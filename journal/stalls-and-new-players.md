# Stalls that refused new players

**Problem.** In [Kestrel's whole run](kestrel-whole.md) a tenth of new connections were refused with no fault. Each node's counters showed no suspects. Twelve of 48 machines were short of time all along.
Their own ingresses refused up to 45%, while they served every other ingress's rounds. Those ingresses ran 230,000 late rounds a second again, which is about 60% more work if it all fell on those twelve.

**The floor.** At 75% load, a stall of 600 ms leaves 450 ms of work. A round passes the stalled machine three times, so it can take the stall, that backlog and 300 ms of links. That is over a packet's 850 ms, and within a client's 2 s.

## What each change gains

The test rig had six sites, Kestrel's links and three columns at 75% load. A column stalled for 100 to 600 ms about every 1.35 s, and 507,000 players came. Each row is one run of one seed.

| | Refused | Rounds run again | Proposals shed |
|---|--:|--:|--:|
| **All changes** | 1,288 | 6,858 | 0 |
| Without: a first SYN lasts 1.75 s, and its repeat takes over its round | 47,481 | 6,722 | 0 |
| Without: no second round if the home is only slow, or no quorum is alive | 17,492 | 119,177 | 25,971 |
| Without: the runner waits by the ingress's rule | 8,359 | 7,541 | 78,679 |
| Without: a SYN waits only for older table messages | 1,372 | 7,099 | 0 |
| Without: a flood is judged against the recent peak of confirmations | 1,288 | 6,858 | 0 |
| Without all five | 122,757 | 78,972 | 120,720 |

The last two changes gain next to nothing here. Both were made while the rig had the fault named below, and may not be needed.
Those who are still refused run out of their 1.75 s, most of them with a round that has won. With a third of the fabric in each stall, one player can meet several. Other seeds refused 0 to 8,667 on slightly earlier builds.

`scenarios/large/machines-stall.toml` is the same with real processes: 18 forwarders on two cores of a busy machine, and 300,000 new players. In turn, the old build refused 31,727 and 14,155, and the new one 1,101 and 96.
The last of those runs was void, since the lab's links were late. Second rounds fell from 30,365 and 16,596 to about 2,700.

## Wrong turns

- The rig's first figures were too bad. A half millisecond in a reply's trip kept three sites' handshakes from ever ending.
- A line of one second was too short for a stall. In an overload it drew a second SYN from everybody, and open connections waited 248 ms. So a line grows only by what piles up while nobody is served, and not once it has overflowed.
- The table's build also let a backstop wait for the whole 1.75 s, so that it would not refuse a stalled ingress's clients. That made answers late after a crash, and was taken back. Without it the first row was 2,616.
- Shedding proposals later than 200 ms changed nothing once the runners waited.
- Asking again after a round's timeout does the work twice. The round is prolonged in its place. The first version left its timer in the past, and spun.

## Three times capacity

In virtual time the three seconds open 84, 71 and 79% of the capacity. A refusal is so dear there that 78% is the most that can last. Open connections wait up to 66 ms.
They had waited 139 ms at one forwarder until packets that are behind got three quarters of the time, however slow the core.

One run of `bench/run overload` on a busy machine opened 76,000 of 180,000 a second, and harmed nobody. Its ladder had ended at 60,000, at the first refusals, which is too low a capacity: batches grow with the load.
The ladder now goes on until 15% are refused, and has not been run to its end since. So the aim of 80% is likely met, but not measured well.

## Cost

In a profile of bare openings, no function takes over 1.5% of five cores, of which the product used 1.8. Nothing was changed there.
With many lanes a host is now picked by rendezvous hashing among its lane's hosts. The draws had taken 0.4% of a machine at 48 lanes; the gain was not measured.

At 1.2 million connections on 32 cores, three copies took 1.99 cores of forwarders and 2.89 of agents, and six took 2.37 and 2.17. The agents woke 6,600 times a second in both, so wake-ups are not the cause. It is still untraced.
That run of three copies refused 10,140 players in a calm. A second run of only its opening and two seconds refused none. The cause is unknown.

## One machine of 32 cores

**A fifth of Kestrel does not hold, and neither does 13%.** Four drills at 20 to 33% gave no report within 150 s. They opened 400,000 connections a second, which was probably too fast, and the machine's host kept its cores waiting for 480 to 1,500 s in each.

At 13%, with twelve forwarders and `batch_ms = 4`, 1.4 million were refused in a calm, nearly all as busy. The median reset took 3.4 s, 220,000 connections were late, and 15,000 attempts had no answer in time. Nobody was misrouted or wrongly reset.
Before the loss the forwarders took 7.1 cores, the agents 5.4 and the lab 11.5, and 7.4 threads were waiting for a core on average. The busiest forwarder ran for only 61% of the time.
So either the waits for a core leave it no more, or some limit of admission binds at 16,000 new connections a second for one forwarder. Counting the refusals of each guard apart would tell which.
