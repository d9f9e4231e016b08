# The drill's judge of UDP flows in a split

It charged two waits that the guarantees allow, and would have passed one wrong reset. No test was changed, and each new one failed before its change.

| Judge | Before | Now | Why it is as strict |
|---|---|---|---|
| A late datagram of a client that has vanished | Was timed from the client's next datagram, which was never sent. A partition of 1.4 s had 56 such violations. | Is excused, if a cut took every datagram up to the client's end. | The judge was wrong: dropping the same datagram was never charged. One later datagram with a way still makes it late. `Excuses.ADatagramThatWaitsOutACut...` |
| A new flow where splits overlap | Each split was looked at alone, so two isolated sites of four left "a majority". One drill had 70 violations. | The client's part of all overlapping splits counts too. | The rule for halves and minorities is the same. A fresh tuple in a half is still owed its answer. `SplitInThree.*` |
| A UDP reset | Was allowed if most sites had no way to its host. | Those sites must also have heard each other, for 100 ms or more, unless the host itself was stalled. | Stricter. `Resets.SitesThatCannotHearEachOther...` The simulator's judge still lacks this rule. |
