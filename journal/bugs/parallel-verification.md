# An agent's start waited for the verifier

**The problem.** The test of an agent that is away for 600 ms failed, with 1.03 s of delay where 1 s is promised. Six paired runs on a busy machine gave 0.78 to 1.00 s before this release's later features, and 0.89 to 1.19 s with them.
The host's BPF programs had grown by a third, for replies through forwarders, limits and the short way. A trace showed the kernel verifying them one after another: 93, 71, 21 and 10 ms.

| Option | Why not, or why |
|---|---|
| Leave out the parts that a host does not use | Limits and services change while it runs, so it would have to load again. |
| Take over the last agent's programs, which stay attached | It needs a test of whether they are of this build, and helps no upgrade. |
| **Verify each program on a thread of its own** | Chosen. The maps are made once, and each program is loaded from its own copy of the object. The wait is then the longest program's. |

Five more paired runs, on a machine with four times as many busy threads as cores, gave 0.79, 0.80, 0.85, 1.64 and 3.19 s, against 0.88, 0.94, 0.94, 1.20 and 1.43 s for the smaller programs in turn. On one core it gains nothing.
