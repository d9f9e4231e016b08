# One replaced home knew, and did not tell the others

**Found by** the simulator, as the rest of a bug: see [the earlier entry](past-quorum.md). A host told its own site's old forwarder of the rebuild. The other two heard no host, stayed a quorum, and reset a live connection for a dead host's stale vote.

**Cause.** A home told its new seats only to whoever asked it something, and the two others did not need it.

**Fix.** A home that learns newer seats from a host sends them on to the shard's former homes. That is the `Config` that any node may send, so no rule changes.

**Cost.** One message to each former home for each shard, once.

**What is left.** No old home at all hears a host of its own site. The old quorum then sees what it would see if those hosts had died, and in that run their clients are owed a reset.

**Tests.** `UnawareHolder.NorIfOnlyAnotherOldHomeHearsAHost`, which was the expected failure, and `KnownIssuePastQuorum.*` for what is left.
