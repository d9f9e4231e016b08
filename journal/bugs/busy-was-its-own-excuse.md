# The drill took the product's word for an overload

**Found by** the model-labelled tester of stress. Two wrong limits had idle forwarders refuse thousands of players as `busy`, and the drill said `held`.

**Cause.** `wrong_refusals` left out as many refusals as the forwarders had counted as `busy`, at any time in the run.

**Fix.** The drill reads from the kernel how long each node has run or waited for a core. A refusal as `busy` is excused only within 2 s of a second in which some node wanted 70% of a core. A twin has no CPU, and excuses none.

**Left.** On several machines, each knows only its own nodes' overloads. The excused refusals are counted, and not matched one by one with the needless ones.

**Tests.** `Overloads.*`, and `Report.ANeedlessRefusalBreaksItUnlessAForwarderWasOverloaded`, which demanded the old rule.
