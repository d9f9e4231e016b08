# A question inside a cut used up a server's window update

A tester of the fixes found this, in a change that had not been released. With `reset_after_ms`, uploads stood still for 7 to 10 s after a cut of 4 s.

**Cause.** The agent asked its shut servers as the cut began. Their answers passed the gate, counted as seen, and were lost, so the cut's end asked nobody.

**Fix.** It asks nothing while it is cut off. The tester's script then shows 0.03 s at most. There is no test of its own yet.
