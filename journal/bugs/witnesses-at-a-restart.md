# A restart read every witness on the machine

Found by a model-labelled tester. Each start of an agent looked for [witnesses](../table-owner.md) that were out of use. A machine that runs drills had 10,000, which took 70 ms of CPU.
Twelve agents that restarted at once on busy cores were then silent for long enough to be declared dead.

**Fix.** Only an agent that makes a witness looks. A restart makes none, so the files are bounded as before.

**Cost.** Old witnesses stay until another is made, or the machine reboots.

**Test.** `TableWitness.ARestartReadsNoOtherNodes`.
