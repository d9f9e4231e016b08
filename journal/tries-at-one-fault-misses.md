# Tries at the refusals and late answers of one fault

Each cure below was built, run on the simulator, and dropped.

| Bug | Attempt | Result |
|---|---|---|
| A restart beside a dark site | Wait for the majority: every SYN is taken for a first, and a UDP flow waits 1.2 s in place of 0.6 s. | Refusals fell from 3 to 0. But five tests of the 2 s failed, such as `SecondSyn.IsAnsweredInTimeAtAFarSiteThatIsHeldUp`: no packet says whether it is a second try. |
| A long lossy link | Condemn a path as soon as its test leans that way, and rate it on a quarter of the sample. | The worst of ten seeds stayed at 1,024 ms. Five cases of `LossyLinks` failed, since light loss and short cuts then began detours. |
| A late answer as a paused site returns | Allow a last round until 1.75 s, in place of the bar and the refusal. | Seed 9401146 still took 2,010 ms. |
| A returning site's single SYN | Pass a SYN on at any age. | Nobody was refused in the script. But a SYN that expires on its way gets no answer, which is worse: `RefusesASynThatIsTooOldToPassOn` failed. |

## What was fixed of a returning site's refusals

A startup forwarder refused a waiting SYN though it had passed on a later copy, which was opening the connection. It now drops the earlier copies, and the later one's forwarder answers.
If that one must refuse, the refusal is later by the gap between the copies. `SlowRouter.AReturningSiteRefusesNobody` is now an ordinary test.

## The gap in an upgrade

While no forwarder runs, no process has the SYN, so no code can answer it. The upgrade from 0.5.0 restarts one forwarder at a time, and has no such gap.

## The untraced runs

At cacc6fdb we ran 1,200 seeds of `one-fault` from 53000000, and 300 of `cut` from 53100000. None had a late connection or a refusal in a calm. Of the 22 that broke a promise, two had a finding with no label.

| Seed | Cause | Known issue |
|---|---|---|
| 53000268: an answer after 2,096 ms | The first datagram died with a site, and the second met a lag. | `first-datagram-dies-with-a-site` |
| 53000534: an answer after 2,049 ms | A lag held up the first SYN, and the router gave the second to a site that had just died. | `lost-second-syn` |
| 9401146: an answer after 2,010 ms | The flow was offered to a site that paused for 1.6 s. Two new epochs each began its lookup again. | `paused-site-returns` |
| 9401150: a reset after 2.4 s | In the split the client went to its site's other forwarder, and back. | `another-forwarder-in-a-split` |

Seed 86417014 breaks no promise now. The checks allow refusals for some seconds after a fault, so only `HealedSplit.NobodyWhoConnectsAfterItIsRefused` judges the moment of a repair.
The delays that were seen with real processes were not run again, so `untraced-misses` stays.

## Later, with real processes

At 406a12ec we ran the drills `partition`, `link-cuts`, `forwarder-churn`, `site-return-kept`, `agent-restart` and `site-loss`, each with seeds 1 to 6, at 0.3 of their load on two cores.
Of the 36, 35 held. Seed 2 of `partition` missed one reset, which the drill puts down to `KnownIssueDeadlines.ASparseClientAcrossASplitIsResetInTime`. That is a small sample at a light load, and no fix was built, so it does not show that the misses are gone.
