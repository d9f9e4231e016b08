# Sending unknown UDP flows to the host whose table is in doubt

**Found by** the model-labelled review of known bugs. With no witness and no ledgers, new UDP flows are refused for 320 s. [An earlier entry](restored-tables.md#the-ledgers-are-lost-too) only argued against the one other answer.
So we built it in the simulator: the rebuild does not wait, and every unknown UDP flow is placed on the doubted host.

| Hosts that restart with no witness | Result |
|---|---|
| One, with the latest table | All 48 newcomers are served at once. |
| One, with an older table and one backend | None of its 48 lost flows is reset. |
| Two, of which one or both have an older table | A flow reaches a second server. |

**Failed.** Nothing says which of two doubted hosts had a flow. The bug's usual trigger is a fleet in containers that restarts together, which is that very case. The attempt was taken out.

**Test.** `KnownIssueTablesWithNoWatermark.RefuseNoUdpFlowThoughTheLedgersAreLost` stays.
