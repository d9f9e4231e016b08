# An agent with no witness ended its UDP flows after 15 s away

The manual stated this, and the model-labelled tester of wrong answers showed it: all 300 UDP players of a host with two backends got errors after an upgrade of 17 s.

**Cause.** A flow could end after 20 s at a closed port, so any hold in [a table of that age](absent-agents-table.md) might be of a tuple that had reopened elsewhere.

**Fix.** [That timer is gone](closed-port-moved-its-clients.md), so the holds stay. Only those of a service with `udp_timeout_ms` are dropped, once the table is 15 s older than that time.

**Cost.** None, but for a copy made by 0.5.0 and restored unnoticed during the upgrade, whose flows did end by the old rule.

**What is left.** Such a host still refuses some new flows for 300 s, and so does the whole fabric if the ledgers are lost too. A volume that was rolled back looks the same, and there the refusal prevents a second server. We considered trusting the table file's `ctime`, but a snapshot of a volume restores that too.

**Tests.** `OlderTable.TheLatestKeepsTheUdpFlowsOfSeveralServersThroughALongAbsence`, and `KnownIssueTablesWithNoWatermark.RefuseNoUdpFlowThoughTheLedgersAreLost` for what is left.
