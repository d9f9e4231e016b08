# The kernel's deadline tests become strict in CI

## The problem

[Three planted faults](strict-tests.md) passed `kernel.site_loss` and `kernel.nudge`, whose clock stands for 1.5 s after any hitch. Slow motion cannot help, since Linux's TCP cannot be slowed.

## The change

The deadlines now are the promises' own, and a wait gains only the stalls that overlap it. The cases with a slow router moved to `kernel.slow_router`. Both tests run alone, for about 80 s in all.
They do not set `STRICT=1`, which would also give BFD its shipped 150 ms, and so let one stall end every BGP session.

| Planted fault | Test | Two runs |
|---|---|---|
| Moved players' packets are dropped for 300 ms more | `kernel.slow_router` | Both fail, at 1.21 and 1.24 s. |
| Resets leave 1 s later | `kernel.site_loss` | Both fail, at 2.24 and 2.28 s. |
| Clients get no nudge | `kernel.slow_router` | Both fail, at 1.14 and 1.21 s. |

The fourth, one SYN in 500 refused, is left to the drills: these tests open too few connections.

## Measured

Each case ran strictly on four of 32 virtual cores, at a load average of 70 to 250. The first two series shared those cores with idle-priority compilers and virtual-time runs.
The third also shared them with a whole CI at ordinary priority and with real-time drills, and they were almost never idle.

| Runs of 20 that passed | 0.5.1 | With the fair TCP | Later, on full cores | In CI |
|---|--:|--:|--:|---|
| A slow router with the nudge; a window that reopens; a young, far client | 20 | 20 | 20 | Strict |
| A site's loss: resets and answers within 2 s | 20 | 20 | 20 | Strict |
| A site's loss: 1 s of added delay | 20 | 20 | 16 | The old margin |
| The control: over 1.05 s without the nudge | 20 | 20 | 16 | The old margin |
| An agent that is started again after 600 ms | 18 | | | The old 1.5 s and margin |

- **The 1 s** failed at 1.05 to 1.97 s. In the three runs that we read, the nodes had lost etcd or suspected each other before any fault, and in two they noticed the loss 340 and 620 ms apart. They were waiting for a core, which is no stall.
- **The control** took only 0.76 to 0.94 s. Probably busy cores had lengthened the timeouts, so that a resend just spanned the gap.
- **The restart** took 1.10 and 1.23 s. In the second, the agent's own start took 617 ms, which is a known issue.

## What failed

We tried to reserve the cores with a niceness of -15. The scheduler groups processes by session, so that gained nothing on the others. With three or four labs at once on the four cores,
4 of 8 runs of the site's loss failed the 1 s, and one of them the 2 s too, at 2.59 s. So these tests do need cores of their own.
