# Nudges kept a busy agent overloaded

**Found by** reproducing [an old note](../host-table.md) with real kernels: 64,000 fresh TCP connections to one host, which then send 30,000 messages a second, on five cores.
The clients must run on the lab's router, since its emulated Internet drops packets beyond about 40,000 a second.

**Cause.** Each connection's first exchange passes through the agent, which is more than it can carry. It then took its own backlog for a gap, and took every connection back from the kernel in order to nudge it. So the overload began anew.

**Fix.** For a gap that is the agent's own overload, a connection that the kernel has lately served stays there.

| Of one client's 120,000 messages | Over 1 s late | The overload is over after |
|---|--:|--:|
| Before, two runs | 51,636; 60,677 | Not within the run's 16 s |
| After, two runs | 26,771; 39,133 | 9 s; 12 s |
| With no nudges at all | 21,832 | 9 s |

Each run also paused the agent for 400 ms, after about 10 s. Where the overload was over by then, that delayed no message by over 470 ms.

**Cost.** Such a connection gets no nudge, though it may have backed off for up to 3 s.

**Left.** The first exchanges themselves. The gate must see them, since a server with SYN cookies may have no socket yet. A faster way is speed work.

**Tests.** `LentNudgerTest.AnOverloadLeavesBusyConnectionsInTheKernel`. `KnownIssueFreshConnections.*` shows the cause that is left, but not the overload.
