# The emulated TCP gets Linux's timers

## The problem

The drills made far fewer connections late than real sockets did. The emulator sent a loss probe only while its timeout was over two round trips and 200 ms, which is soon after a
slow handshake. Linux sends one at every age. And the emulator's timers were punctual, where Linux's fire at the end of a bucket of its timer wheel.

The comparison with the kernel could not see either. It allowed 80 ms and a sixth, it had no old connection, and most of its cases turned the probe off.

## What we did

One line would have turned the probe on. But the emulator also took [the later of two schedules](later-of-two-schedules.md) for each resend, which is harsher than Linux at the second.
So we replaced both with Linux's rules: one timer for the probe, the timeout and RACK, on a wheel with HZ=250.

The comparison now tries every position of the emulated wheel, and demands 10 ms. It has 31 cases, where it had 19, each recorded from Linux 7.3 with CUBIC for IPv4 and IPv6.

| The emulator was | In what |
|---|---|
| Kinder | No probe for an old connection with two segments out. |
| Kinder | Punctual timers, where Linux's are up to 32 ms late. A write between a timer's due time and its firing puts the probe off by two round trips. |
| Kinder | An ACK for the older of two segments did not start the timer again. |
| Kinder | A SACK brought the resend at once. Linux first waits a quarter of a round trip for reordering. |
| Harsher | The second resend of a lone segment came after three timeouts. Linux's comes after two. |
| Harsher | A write after the probe did not bring the timeout forward, and a full congestion window let no probe out. |
| Harsher | Every ACK waited 40 ms, which lengthened the peer's timeout. Linux waits only once it has answered data with data. |
| Harsher | A half-open server took a RST from anywhere in 1 MB, where a SYN-ACK offers 64 kB. That reset one connection in a test of reused ports. |

**Wrong guesses.** The first form missed four recordings of 62. In two, a probe that a write had set again fired 25 ms later than a short timer should. Linux leaves a timer in its old, coarse bucket if the new
time is the same tick. We took the others for noise, recorded them four more times, and they were not: 13 and 19 of 100 short timers on this machine fire one tick later still. That is not emulated, and is why the margin is 10 ms and not 5.
The machine's default was also BBR, which paces, so the rig now asks for CUBIC.

## Against real sockets

Kestrel's lobby and links, one site lost, and 0.5.1's gate. Real sockets went through a TUN relay that lagged by at most 20 ms, and the emulator ran in virtual time.
Each figure is late connections in 10,000 that are under 13 s old.

| Routers | Linux | The old emulator | The new one | Connections: Linux; emulated |
|---|--:|--:|--:|---|
| 100-200 ms | 6.2 | 2.1 | 7.3 | 105,509; 156,060 |
| 400-500 ms | 40 | 36 | 54 | 4,996; 31,120 |
| 650-750 ms | 909 | 789 | 875 | 3,751; 31,120 |
| 900-1,000 ms | 3,319 | 3,104 | 3,203 | 3,212; 31,120 |

Linux's first two figures rest on 65 and 20 late connections, so the new emulator is within two standard errors of each.

In the twin of `experiments/young_moves.toml`, with whole fabrics and connections of every age, three seeds had 3, 3 and 16 late before, and 21, 12 and 74 now. The latter are with the guard below.

## What it broke

All 46 twins passed unchanged, and 41 of them on six fresh seeds each. `YoungMoves.AtMostThreeInTenThousandAreLateBehindAQuickRouter` failed, with 16 against its 12. Half of those had a timeout just under the 480 ms from which the agent guards a client, or were over 10 s old.

| Guarded from | Up to the age of | Late in four pairs of seeds, routers of 100-200 ms | In three, 400-500 ms | The farthest host's own packets |
|--:|--:|--:|--:|--:|
| 480 ms | 10 s | 50 | 291 | 51,400 |
| 460 ms | 10 s | 42 | 283 | 53,700 |
| **450 ms** | **10 s** | **38** | **271** | **54,300** |
| 440 ms | 10 s | 37 | 257 | 54,800 |
| 480 ms | 60 s | 48 | 264 | 56,000 |
| 440 ms | 60 s | 35 | 254 | 62,100 |

With 450 ms the test has 10. Guarding old connections gains little more, and would question every idle far client at a loss. This is no cure: [the late connections](loss-probes.md) remain a known issue.

## The excuse

The checker excused a byte whenever its sender's own next try came too late. But a nudge or a shut window can hasten that try, so it excused bytes that a better fabric saves. A slow router now excuses only
[its own gap and a lone segment's timer](../docs/internals/judging.md#excuses), both from the path alone. The tests' stand-in only steers packets, so it is now charged for Linux's clients behind a slow router.

One allowance grew. After a loss by chance, the probe may repeat a later segment, so the byte's own first resend can come a timeout later than its sender foresaw. Without that, the stand-in was charged twice at 5% loss,
and `lossy-network` in 1 of 12 seeds. It counts only if that resend is lost by chance too.

## Still unlike Linux

The congestion window never falls under ten segments, and a measured round trip is capped at its path's and 45 ms: see [why](emulated-tcp-timeouts.md). Both are kinder.

The simulator's TCP is unchanged. It has no SACK and ignores windows, so a fair probe there needs both, and a way to recognise the known issue in a campaign. Its timers are still punctual.
