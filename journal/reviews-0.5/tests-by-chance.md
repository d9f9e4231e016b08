# Review of the tests that were changed so as not to fail by chance

This covers 3ee47cd0 to 5245ea8b. The reviewer wrote none of it, and ran no real-time test, so the rates of failure are the authors' own.

No change was found that lets a misrouted, doubled or stray packet pass, or a hang that the checker charges. The engine's deadlines are judged as strictly as before. Those of the real processes are not.

## What was tried

| Trial | Result |
|---|---|
| All 46 twins | They pass, and a second run of `partition` printed the same bytes. |
| A twin with no nudge, with a floor out of reach, and without its known issue | Each fails. The last fails on one late reset. |
| `slow-router` with no nudge | It passes, since its clients resend every 50 ms. The nudge's twin is `twin.slow-router-stock-tcp`. |
| `real_time.py`, told that every moved player was 3 s late | Of the 30 scenarios that move players, it fails 29 with no stall, 12 with a stall of 50 ms, and 2 with one of 150 ms. Its margins are shares of all attempts. |
| The running clock at a load of 46 | It ran for 5.75 of 6 s. |
| The running clock with its watcher killed | It counted 2 s as 0.01 s, and raised no error. |
| A twin of `agent-restart` with an absence of 900 ms | The checker excuses 18 late connections with the nudge and 21 without. So this attempt at a twin for the slow restart failed, and was not kept. |

## Verdicts

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `drill.NAME` and `twin.NAME` | Yes, one stall failed it. | As strict for the engine. **Weaker** for src/node, etcd and handovers: 1% may be late or refused with no stall, and a void run passes after one. Only `strict.NAME`, outside CI, keeps the old limits. |
| `drill.command`, `drill.spread`, `package` | Yes | The same. The spread drill has no strict form. Statuses 0, 1 and 4 are each checked only when the run has that verdict. |
| `independent.drills` | Yes | As strict in the twin. The real run also drops the independent judge's findings on resets, refusals and the checker, whether or not they concern time. |
| The running clock | Yes | As strict on a calm machine. Its allowance has no ceiling, and **a dead watcher lets every deadline pass**. A node that holds the kernel's network lock stops the clock too. |
| The nudge's 1.05 s | Yes | `twin.slow-router-stock-tcp` keeps the second. |
| A slow restart's 1.5 s | Yes | **Weaker.** `NudgerTest` has the nudges' times, but nothing has the whole second. |
| ENet's 3 s | Yes | The simulator keeps the reset's 2 s. The real goodbye has a second more. |
| 20 s to return to the kernel | Yes, that is no promise. | Accepted |
| A link that is away for 0.9 s | Yes | Accepted. It asserts nothing about flows if the absence passes 1.2 s. |
| Waits for a new container's or uplink's filter | Partly | **Weaker.** They step round a real loss of up to 4 ms of datagrams, which needs a known issue. |
| BFD waits 3 s | Yes | A lost site still has the shipped 150 ms. **Nothing shows that this setting keeps its sessions** through an upgrade or under load. |
| The recorded Linux TCP | Yes | As strict for the emulation, and a missing recording fails. CI no longer sees a change in Linux's timers. |
| `control.*`: reserved networks, tmpfs and waits for conditions | Yes | Accepted. An exited server's flow has 5 s to end, where it had 1, and no twin is named. |
| 1b6b7d67 | Yes, it missed a field with braces. | As strict: the lists must still be equal. |
| The order in `TunnellingTest` | The program is now attached only in a flood, so the flood must come first. | As strict: no assertion changed. |

## The product

The changes to the rounds, the doubted table, its UDP holds and the keeper's lease were read, and no mistake was found. The split of the monitor and the steward was not read.

One small race was found by reading. After a stall, `ClaimBook::serve` may renew a claim before `ClaimBook::rest` adds the stall to its end. Unless it is renewed again, that claim outlives its time by the stall's length.

`scripts/test quick` runs the twins but does not build `drill_twin`.
