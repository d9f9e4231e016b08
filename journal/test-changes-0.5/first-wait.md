# A lossy path's first wait

| Old | New | Why it is as strict |
|---|---|---|
| `ARepairedLinkIsUsedAgainButLaterAfterARelapse` demanded waits of 10 and 20 s. | 5, 10 and 20 s | The rule changed. The margins on both sides of each wait are the same. |
| `KnownIssueLossySite.IsPreferredAgainSoonAfterItsLinksHaveMended` | `LossySite.…` | The expected failure now passes. |
