# A past quorum reset live connections

**Found by** the model, as [its known gap](one-witness.md#the-gap-in-the-model). The code asked the hosts only where it saw a divided or silent site, and the
simulator now shows a case with neither. Three forwarders lose etcd, and two new ones that cannot hear them take two sites' seats and rebuild. The old three miss
nobody, find no vote for the connections that open then, and reset them as *gone*.

**Fix.** A rebuild raises the lowest epoch that each listed host accepts. So the homes' "nobody has it" counts only once one host, asked after the client's packet
came, still accepts their epoch. If none does, every host is asked for the connection, which then goes on. The model had the rule first, and is safe with it.

This was once turned down as one more message for each of a lost site's resets. But those have the proof *dead*, and only a lookup that finds no route asks.

**Cost.** One question to a host of the ingress's own site, while the other sites' homes are still answering. It is a new value in `Query`'s `asker`. An agent of 0.5.0
answers it unless it has read further in etcd than the ingress, and the reset then waits. With no host in sight, nobody is asked.

**Failed.** The check's own timer first woke every lookup, which put off the second read of a lagging home, and one UDP flow was refused. It now wakes only a lookup
that waits for nothing else.

**Still open.** The model shows two cases. The old homes may have a stale vote of a dead host for the tuple, and asking before each such reset is the cost above.
Or a deposit may have stood in for the very host that is asked, which only asking every host would cover. The first has
`KnownIssuePastQuorum.ResetsNoLaterConnectionForADeadHostsStaleVote`. An untried cure is one check for each shard and death, in place of each connection.

**Test.** `UnawareHolder.NorIfTheyMissNobody`.
