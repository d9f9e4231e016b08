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

## Thirty-five minutes

By 0.6.0 a whole run took 32 minutes with a warm compiler cache, and 80 on a runner that lost over half of its CPU. We wanted a quarter off, with nothing tested less. **We found an eighth at most, by estimate.**
Each figure is one sample on a crowded machine of 32 virtual cores, and no whole run was timed for any one change.

| Where the time goes | Core-seconds |
|---|--:|
| clang-tidy: 778 commands, by a sample of 16 | 5,700 |
| The release build, of which three fifths are tests | 4,200 |
| `test_fabric`, which takes seven times as long under the sanitizers in the one test that we compared | 240 |
| `sim.quick_seeds` and `sim.seeds_without_shortcuts`, at 2 s a seed | 800 |

The kernel's stage takes over a third of a run. It waits far more than it computes, but nothing may run beside it.

| Taken | Measured | Off a whole run, by estimate |
|---|---|--:|
| The simulator's long tests start first, and the two longest have twice the threads. | They took 202 and 278 s, and ended last. CTest starts a test of two cores only when no test of one is left, so the first began last of all. | Up to 200 s |
| Four test programs are compiled in units. | A unit against its files alone: `test_sim` 21 s for 47, `test_fabric` 25 for 47, `test_control` 66 for 139. | 45 s |
| clang-tidy's heap is on huge pages. | Eight files took 48 s for 54. One file had 16,000 page faults for 114,000. | 20 s |
| The sanitized seeds run beside the sanitized unit tests. | The longest seed ran on alone for over 85 s, after their 116. | 80 s |

Seventeen files of `tests/fabric` have private names that others have too, such as `kIsn`, and stay outside the units.

| Not taken | Finding |
|---|---|
| Precompiled library headers for clang-tidy | No gain on 16 files. Three quarters of its time go before any check, mostly on instantiating our own headers' templates. |
| The same with our own headers | A quarter, on two files. Each file would need a header that it really includes. |
| clang-tidy on units | Not timed. It would no longer notice a file that leans on its neighbour's includes. |
| Tests at `-O1` | 5 to 25% on three files. `-O0` still takes two thirds. |
| A larger heap before GCC collects | About 9% on one file, which is near the noise. |
| Another order for the kernel's tests | 3% in a model of CTest with the measured times, and only if a test of `control` runs beside the labs throughout. The best possible order gains 6%. |
| Several tests to a sanitized process | Starting one costs 0.2 s. The sanitized tests' profiles are flat. |

Two runs that must end had a limit of 120 s. One needs 18 to 24 s, and met the limit on a starved machine. The limit is now on CPU time.
