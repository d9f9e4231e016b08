# A doubt that became a death

**Found by** a model-labelled review of 0.3.0, in the simulator. A lone forwarder behind a cut link buried a live host, and three short faults added up to a death.

**Cause.** A node that had been doubted for 1.3 s was dead, whoever had done the doubting. Nobody had watched it for that whole time.

**Fix.** The rule is gone. Only a monitor that has listened for 1,150 ms, or a majority of the sites, gives a verdict.

**Cost.** The rule had kept four deadlines under two faults. Each of those runs has a twin in which the host lives, so they now count from the second fault.

| Faults | Reset after | Twin, in `FalseDeaths` |
|---|--:|---|
| A host dies, and then its site | up to 2.6 s | `ThreeShortFaults...` |
| A host dies as all its monitors restart | up to 3.8 s | `ANewMonitor...` |
| A site dies with all of another's forwarders, and no majority is left | up to 2.5 s | `ALoneForwarder...` |
| A site dies, and then two of the five others' forwarders | up to 2.3 s | `ADoubtDoesNotRipen...` |

`KnownIssueDeadlines.ADeathThatASecondFaultHidesIsResetInTime` keeps the old demands.

The last two twins are weak. Their clients wait at a crashed forwarder before their visit, so their way is out for over a second. In `NorAreAnIsolatedSites...`
they are served all along, and 0.3.0 resets them. But most sites have then lost the host for a second, so the promise allows that reset: sparing them is a choice.

**Not chosen.** To keep the rule only under a new monitor, or to let hosts with no forwarder complete a majority. The second and third twins still fail with those, by reading.

**Tests.** The four twins fail on 0.3.0, on ten seeds of ten.
