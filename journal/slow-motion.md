# Drills in slow motion

Kestrel's whole load needs several hundred cores that do not stall, and CI's drills needed margins because shared machines do stall. A prototype showed that
both go away if every process of a drill reads a slowed clock. This entry is about making that part of the lab. All runs were on seven of 32 virtual cores,
beside compilers and other tests, with a load average of 50 to 200.

## A library, or our own

Debian's libfaketime 0.9.10 was tried first, at a quarter of the speed.

| Needed | libfaketime |
|---|---|
| `nanosleep` of 100 ms | Right. |
| `epoll_pwait2`, on which every packet loop sleeps | Not replaced. A wait of 100 ms ended after 25. |
| `pthread_cond_clockwait`, `sigtimedwait`, and the futex of `std::future` | Not among its symbols. |
| etcd | Its log kept the real date. Go does not ask the C library for the time. |
| A node no faster than one core, and a clock that waits | It has nothing of the kind. |

The lab already preloaded a library to step wall clocks, so that one now does both. etcd is given an ELF image with one symbol in place of the vDSO. That needs an
etcd which loads the C library, so the drill checks that etcd has read the clock. A test fails if either program imports a timed wait that the library does not replace.

## One core for each node

Slowing alone makes each node K times faster. So a node's thread sleeps off its CPU time, whenever it reads the clock, sends or waits. The prototype paid only at
sockets, which let work that is budgeted by the clock run K times too long. It also limited each thread and not the node, and its busiest forwarder used 1.05 cores.

Charging all of a node's threads to one account was rejected without a trial: a control thread's burst would then stop the packet thread, which a real core would prefer.
Instead each thread pays threefold while the node as a whole is ahead. One forwarder that was offered 800,000 connections a second used 1.00 of a core, at a factor
of 2.07, and refused 664,019 of them.

## `auto`

The prototype moved K by the idle share of the cores. That reacts late: a run that began its load at K = 2 refused 494,933 players, and needed a guessed K for its start.
An estimate from the scenario would be such a guess too. And a fixed K only divides a stall.

So the clock waits instead. Each thread publishes when it is next due, and the drill lays the time in pieces of 1 ms, none over 4 ms ahead of a thread that is runnable.
A thread that a fault has stopped holds nothing. Nor does a node's own CPU time, since the node is then asleep until a later slowed time. The factor only follows, so that
sleepers seldom wake to a clock that stands.

**The first form had a hole.** `death-beside-crashes` failed 3 of 7 runs, with players 1.03 s late, and `rebuild-from-deposits` 1 of 7. I first blamed the product's restart.
But 0.5.1 passed 8 of 8 in real time, and on free cores a forwarder registered 65 to 140 ms after its start, slowed or not. In the failed runs it took about 550 ms. The
clock had not waited for a process that was still loading its libraries, for etcd, or for a thread that was woken early. Now the drill asks on behalf of a new process, etcd's threads
publish their place, and the keeper looks at eight sleepers for each piece. The three were not measured apart.

| `death-beside-crashes`, ten at once beside 24 spinners on four cores | Passed | Worst delay, ms | Factor |
|---|--:|--:|--:|
| Before | 0 of 5 | 1,023 to 1,055 | 2.5 |
| After | 5 of 5 | 323 to 375 | 2.9 |

That took the CPU time of all 46 scenarios from about 1,000 s to 1,070 s. The other failure was not reproduced, and has not come again.

## Agreement

Three sites with 300 players, one of which loses power. Each is one run.

| ms | Real time | `auto` | Virtual time |
|---|--:|--:|--:|
| Setup: median; p999 | 66; 1,065 | 65; 1,277 | 61; 1,061 |
| Reset: median; last | 1,171; 1,174 | 1,196; 1,196 | 1,177; 1,177 |
| Worst added delay | 324 | 319 | 303 |
| Fabric delay: median; worst | 0.85; 2.95 | 0.80; 2.62 | 0.30; 0.30 |

With every process stopped for 4 s just after the loss, the worst added delay was 318 ms.

A starved node gets more than its share: turns of 2 ms in 100 gave it up to 0.05 of a core in a second. A batch that it has begun runs on at real speed, and it pays for that
while it is stopped.

## A fleet of 1,200

Each node keeps a spare connection to every member of etcd that it has asked, and the lab's proxy held two sockets for each. Above 4,000 sessions, one that has had its
answer now gives up its socket to the member, and later closes. Smaller drills are left as they were. In slow motion a quarter of the nodes start at once, in place of 36.

With that, 1,200 forwarders and 240 hosts were ready after 15.3 slowed seconds. The drill had at most 14,028 files open, sampled every 3 s. That was one run, on seven shared cores, and took
40 real minutes, for 22 of which it was paused. It was ended once 30,000 connections were open, so it has no verdict. At nice 19 beside other work it hardly moved, since its clock
waits for the most starved thread.
