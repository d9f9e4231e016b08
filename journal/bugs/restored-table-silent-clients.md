# A restored table left silent clients waiting

**Found by** the model-labelled review of known bugs. A table was rolled back while every forwarder restarted, so none could expose it. The TCP clients that it lacked heard nothing until they sent.

**Cause.** The ledgers still had those connections' votes and hold numbers, but nobody compared them with the table's.

**Fix.** An agent with no witness puts its table's last number into its `LastHold` question. It skips the next 65,536 numbers, so a vote with one of those is certainly of a connection that the table lacks.
A forwarder that is under 90 s old probes such a client at each audit. The answer is looked up, and reset on the usual proof.

**Set aside.** Letting the ledgers expose the table would reset all of the host's players, though its older connections and all its UDP flows can go on.

**Cost.** One flag in an unreleased message. After such a question, a young forwarder audits every shard for 5 s.

**What is left.** If the ledgers are lost too, no node has any record of those clients, so nobody can send them anything. Nor are those probed that came after the first 65,536.

**Tests.** `ARolledBackTable.LeavesNoSilentTcpClientWaiting`. `KnownIssueOlderTable.*` has no ledgers, and shows what is left.
