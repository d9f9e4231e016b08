# A host stayed with an exit that was seconds behind

**Found by** the tester of the core, with an exit that was starved of CPU.

**Cause.** Its answers never paused, and they do not say which question they answer. So the host saw nothing while the exit dropped its replies as too old.

**Fix.** An exit that reads a host's reply too late tells that host for a second that it is unfit. The host goes on sending it an empty reply at each beat, and so returns only when it has caught up. A lag within a pass's life is still put up with.

**Cost.** No message changes. An exit of 0.5.0 that has a fault counts those empty replies as malformed.

**Test.** `ALaggingExit.IsLeft`.
