# A second SYN at a held-up site

| Old test | New test | Why it is as strict |
|---|---|---|
| `sim.second_syn_in_a_lag` expected seed 340004501 to show a refusal after 2,010 ms. A longer `Report` gave that seed another run. | `SecondSyn.IsAnsweredInTimeAtAFarSiteThatIsHeldUp` plays the seed's faults and delays as a script, under the same judge. | It demands the answer in time, where the old test expected the miss. It failed before the fix. |

The cause was in `AnswerTimer::hurry_if_diverted`. A site that had found itself held up allowed for the refusal's long way, and no longer for the second SYN's.
