# Kernel tests that failed by chance

**Problem.** `kernel.phones`, `udp_nat` and `vanished_servers` failed in one run of CI, and passed in the next. We had blamed the kernel's lock on network changes ([shedding-floods.md](shedding-floods.md)).

**Measuring it.** A plain loop found nothing: 48 runs of a file passed, four at a time on six cores. So we probed the machine, and then played its faults more often.
Under load, a real-time thread woke 50 to 70 ms late about once a second, and once 153 ms late. The lock was held for over 120 ms about every ten seconds, and at most for 680 ms.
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
| **The product:** the agent gives a container's device a qdisc a second after it appears, and Linux stops the device meanwhile | `uplinks` lost a datagram. In 7 of 8 trials a stream had a gap of up to 4 ms at just that moment. | The tests wait for it. **The loss itself is not mended.** |
| One test keeps the lock busy for 6 to 10 s | By its duration | It is now `kernel.churn`, and runs alone |
| `tc qdisc delete` fails while the agent asks about the filters | It failed in the loop | The scripts repeat it |

By reading, the packet threads do not take that lock, but for a lookup of a next-hop object on a host with `nexthop_compat_mode = 0` that routes by player or replies by a forwarder.

## Options

- **Wider limits everywhere.** The deadlines for a firewall, a gateway and a vanished container are kept by code that has no twin in virtual time, so nothing would judge them. With the running clock they keep their values.
  The price is leniency on a busy machine: with six tests on six cores, beside other work, the clock stood for 17% of the time.
- **Static routes in place of BGP.** Those tests would no longer notice a forwarder that withdraws for no reason.

## Wrong turns

- A rest in running time between two questions could last over a second, after which a wildcard socket's answers have no order. That one is a plain sleep again.
- Waiting 0.7 s after rewiring a container made a test lose a datagram in 3 of 6 runs. A trial showed a gap of 100 to 200 ms, which fits the agent's doubt of a container whose link has changed, but the qdisc may have had a part. With 2 s, nine of nine passed.

## Counts

Each is of runs of one file. The cures were not measured apart.

| | Before | After |
|---|---|---|
| Four at a time on six cores | 1 of 52 failed, at a load of up to 35 | 1 of 96, at a load of about 90 |
| Six at a time, at a load of about 100 | | 2 of 55, before the cures for `programs` and the qdisc |
| A pause of 300 ms every 3 s | 19 of 35 | Not run |
| A pause of 120 ms every 2 s | Not run | 8 of 35, midway. Two were the large lab's start, below, and the others were then mended. |
| `independent.kernel`, two at a time on six cores | Not run | 0 of 10 |
| The same beside six other tests | Not run | 3 of 12. Its nodes suspected each other for seconds, so it now gets 16 job slots. |

**What is left.** A stall of 200 ms makes nodes suspect each other. A host may then rightly refuse a newcomer, and a flood's defence changes, so a test can still fail.
In the first row, the failure before was `site_loss`, with a refused newcomer while ten labs shared the six cores. We did not trace it, and nothing here cures it.
The failure after was an agent's restart that outlasted the promised 5 s, while something held the lock almost throughout for 6 s. We did not find out what.
A large lab does not start while BFD trips every two seconds, since its BFD is slowed only afterwards.
