# A shorter CI, and two cores

## The problem

A whole run took 982 s on 32 cores: 344 s for the kernel's tests, 314 s for the drills and the other tests, and 324 s to compile, lint and sanitize.

| Option | Finding |
|---|---|
| Precompiled headers | 3 to 10% on five files under the sanitizers. The time goes to instantiating templates, not to parsing. Not taken. |
| Three fabrics at once, in drills and kernel tests alike | The kernel's stage took 119 s, even on a machine with a load of 85. But drills that ran side by side on noisy machines missed deadlines, and passing matters more than a minute. Taken back. |
| **Kernel tests two at a time, as the drills are; the four with the tightest deadlines alone; the longest first** | Chosen. They had run strictly one after another, though they mostly wait, and the 80 s of `operations` ran after them. By the tests' own times the stage now takes about 200 s. |

## Two cores

We had no machine of two cores, and confined each test to two of a busy one's. A drill of 12 forwarders uses about 1.7 of them; 0.2.0 used as much.

At first one drill in four failed, most with refusals before time 0. That was [a real fault at the fabric's start](later-of-two-schedules.md#two-more-things-that-a-slow-handshake-showed), which 32 cores had hidden.
Once it was mended, 38 of the 41 drill tests that we ran passed:

| Drill | On two shared cores |
|---|---|
| `all-forwarders-killed` | 31 connections late. Twelve forwarders start at once. |
| `slow-router` | 53 late. Its router and resend leave 50 ms of the second. |
| `forwarder-churn` | One late, with a handshake of 226 ms. |

The compilers need about 7,000 s of one core, by the build's own log, so a whole run on two may take 80 minutes. That was not tried.
