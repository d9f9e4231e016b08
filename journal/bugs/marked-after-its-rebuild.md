# A node marked an etcd that had just been rebuilt

**How it showed.** `test_resumed_forwarders_fill_an_etcd_that_has_lost_its_data`, with a restored etcd, failed once in a whole run, and then in 12 of 32 runs on a busy machine. The rebuild ended, but no node followed it.

**Cause.** An agent checks its last write by reading it at its revision. The restored etcd did not have that revision yet, so the read was repeated, with pauses of up to a second.
A whole rebuild fitted into one pause. The read then showed the old loss, and the agent marked the rebuilt etcd. All 12 failures, and no pass, had that line in the agent's log.

**Fix.** Whatever its evidence, a node writes no mark if etcd has been rebuilt since it last followed it. The write depends on the fabric's record, which a rebuild's end changes, so no rebuild can slip in between.
