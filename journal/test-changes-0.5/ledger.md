# Tests that changed with restored tables and the ledger

| Old test | New test | Why it is as strict |
|---|---|---|
| `KnownIssueARolledBackTable.*`, two expected failures | `ARolledBackTable.RefusesUdpFlowsUntil...`, `.EndsTheFlowsWhoseBackend...` | The same faults. They now demand no second server, an error for each lost flow, and service for newcomers. In the second, all 48 flows are on the restored host. |
| The simulator's judge of resets | It excuses a connection with `has_lost_hold`. | Only those two scripts set that, for the flows whose records they destroy. No drawn run does. |
| Three tests of `Codec` and `Sealer` that pin a `Grant` | The same | They pin its new byte too. |
