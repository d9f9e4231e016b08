# A far exit's death makes TCP late

**Found by** [the first measurements of exits](../replies-by-forwarder.md), where a nudge of the server changed nothing.

**Failed attempt.** The host left a silent exit after 125 ms, and then after 60 ms, in place of 200, so that a server's first resend would take the next exit.
In the simulator, with exits 140 ms away, the worst added delays of ten seeds stayed the same to the millisecond: up to 861 ms. At 200 ms they were still up to 1,246 ms. It was not run with Linux's TCP.

So the length of the gap is not the cause there. Most likely the first lost segment waits for a whole timeout, and the rest of the repair takes round trips by the long way. Leaving sooner would also reorder UDP replies at every hitch, so it was not kept.

**Test.** `KnownIssueExits.TcpIsInTimeThoughItsDeadExitWasFarAway`.
