# Kernel tests that failed by chance

**Problem.** `kernel.phones`, `udp_nat` and `vanished_servers` failed in one run of CI, and passed in the next. We had blamed the kernel's lock on network changes ([shedding-floods.md](shedding-floods.md)).

**Measuring it.** A plain loop found nothing: 48 runs of a file passed, four at a time on six cores. So we probed the machine, and then played its faults more often.
Under load, a real-time thread woke 50 to 70 ms late about once a second, and once 153 ms late. The lock was held for over 120 ms about every ten seconds, and once for 483 ms.
A script then stopped a test's processes now and then: all of them, or the test, its lab and a quarter of the rest.

## Causes

| Cause | How we knew | Cure |
|---|---|---|
| BFD ends every BGP session after 150 ms, and the routes stay away for up to 7 s | The pauses gave the very errors of `phones` and `udp_nat`, and the router's log showed the sessions' ends | The tests' BFD waits for 3 s. A site that is about to be lost has the shipped setting. |
| **The product:** the routes' keeper was killed if it waited 500 ms for the lock | A delay of one of its calls killed it. We never saw that happen by itself. | A thread renews the lease. A frozen keeper is killed as before. |
| Deadlines counted the time in which the machine stood | A reset that takes 1.23 s missed 2 s after a pause | `running_clock.py` |
| A vanished container's second address is asked up to 420 ms after its first, and the test allowed 500 | By reading. It is the likely cause of CI's failure. | One deadline for both |
| A UDP socket could draw the port of a flow that the fabric still held | By arithmetic: about 1% of the runs of `phones`, and up to 2% for `host` | Each socket has ports of its own |
| A late answer to an earlier try was taken for the next one's | By reading `kernel_path` | Tries are marked, and their answers skipped |
| The agent's start was part of a limit of 1 s | It failed at 1.11 s. Five runs took 0.89 to 1.40 s, and five **without the nudge** 0.84 to 1.30. | A limit of 1.5 s |
| ENet's goodbye came after 1.65 to 1.90 s, against 2 | Ten runs. TCP's reset is recorded after 1.2 to 1.3 s, and we did not trace the difference. | A limit of 3 s |
| Two hosts took so long to start that `programs` had ended before its fault | It failed in the loop | Its clients run twice as long |
| `tc qdisc delete` fails while the agent asks about the filters | It failed in the loop | The scripts repeat it |

By reading, the packet threads do not take that lock, but for a lookup of a next-hop object on a host with `nexthop_compat_mode = 0` that routes by player or replies by a forwarder.

## Options

- **Wider limits everywhere.** The deadlines for a firewall, a gateway and a vanished container are kept by code that has no twin in virtual time, so nothing would judge them. With the running clock they keep their values.
  The price is leniency on a busy machine: with six tests on six cores, beside other work, the clock stood for 17% of the time.
- **Static routes in place of BGP.** Those tests would no longer notice a forwarder that withdraws for no reason.

## Wrong turns

- A rest in running time between two questions could last over a second, after which a wildcard socket's answers have no order. That one is a plain sleep again.
- Waiting 0.7 s after rewiring a container made a test lose a datagram in 3 of 6 runs. A trial showed a gap of 100 to 200 ms, which fits the agent's doubt of a container whose link has changed. With 2 s, nine of nine passed.

## Counts

Each is of runs of one file. The cures were not measured apart.

| | Before | After |
|---|---|---|
COUNTS

**What is left.** A stall of 200 ms makes nodes suspect each other. A host may then rightly refuse a newcomer, and a flood's defence changes, so a test can still fail.
A large lab does not start while BFD trips every two seconds, since its BFD is slowed only afterwards.
