# A limit on tasks ended the agent

A tester of suspected defects found this. The agent's user could start no more threads, 20,000 flows came, and the agent exited with "Resource temporarily unavailable".

**Cause.** The kernel's tables grow in a thread of their own. A failure of that work was handled, but a failure to start it was not.

**Fix.** `start_work` makes the second look like the first, for the agent's tables and maps and for the forwarder's routes. The connections pass through user space until a later try succeeds. The retry of a kept copy had the same flaw.

**Cost.** None.

**Test.** `StartWork.FailsOnlyItsWorkWhileNoThreadCanStart`.
