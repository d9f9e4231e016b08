# A known issue could hide a regression, and a broken test could pass for one

Found by a model-labelled review of the tests that had changed since 0.3.0.

| What was wrong | Now |
|---|---|
| CI's campaigns passed with any number of runs that met a known issue. | `--allow TEST:RUNS` names each, with a bound. Any other fails. |
| Every simulated UDP client wrote Linux's marks, which the cure of stays needs. | Half of the seeds have clients that write none. So do `udp-without-marks`, and the TCP clients of two split drills. |
| Some expected failures took a hang for a refusal, or any reset for theirs. | Each checks its cause, or has a control: the same script short of the fault. |
| A test skipped a seed whose game server had closed the connection. | It draws another, and fails if none serves. |
| A late answer in a split was excused however long before it the flow began. | Only if its first round can still have been on its way, or it tries at another site. |
| The model had dropped the next flow that begins while an error is on its way. | `PROOF=OPENING` has it. The gate's wait for the error makes it safe, and `MUTANT=NO_QUARANTINE` must find the wrong reset. |

**The bounds.** Any change gives the seeds other runs, so pinned seeds would need new pins at each. The bounds leave room for these counts of runs:

| Known issue | 2,600 of any kind | 1,500 of `cut` |
|---|--:|--:|
| A sparse client's late reset | 0 | 24 |
| A late answer in a cut | 6 | 3 |
| Two visits | 3 | 2 |
| The last flow's error | 1 | 0 |
| An isolated site's UDP flows | 1 | 0 |

Two more of the 2,600 broke a promise in a way that no check recognises: a wrong UDP reset beside a cut link and a site that cannot register (`AnUnregisteredForwardersClients...` plays those faults), and an answer after 2,042 ms to a flow whose site lagged and then died.

**Not kept.** 0.3.0's deadline for a TCP client that is seen once before a split is suspected. Three of 2,500 runs miss it, but it demands a wrong reset:
0.3.0 resets every client of `Stays.ABareAckBeforeTheSuspicionBeginsNone`, which the ingress cannot tell from those that stayed.

**Cost.** None in the product. A change of the protocol can make a campaign pass its bound by chance, and that run must then be traced.
