# A past quorum reset live connections

**Found by** the model, as [its known gap](../one-witness.md#the-gap-in-the-model). The code asked the hosts only where it saw a divided or silent site, and the
simulator now shows a case with neither. Three forwarders lose etcd, and two new ones that cannot hear them take two sites' seats and rebuild. The old three miss
nobody, find no vote for the connections that open then, and reset them as *gone*.

**Fix.** A rebuild raises the lowest epoch that each listed host accepts. So the homes' "nobody has it" counts only once one host, asked after the client's packet
came, still accepts their epoch. If none does, every host is asked for the connection, which then goes on. The model had the rule first, and is safe with it.

This was once turned down as one more message for each of a lost site's resets. But those have the proof *dead*, and only a lookup that finds no route asks.

**Cost.** One question to a host of the ingress's own site, while the other sites' homes are still answering. It is a new value in `Query`'s `asker`. An agent of 0.5.0
answers it unless it has read further in etcd than the ingress, and the reset then waits. With no host in sight, nobody is asked.

**Failed.** The check's own timer first woke every lookup, which put off the second read of a lagging home, and one UDP flow was refused. It now wakes only a lookup
that waits for nothing else.

**Test.** `UnawareHolder.NorIfTheyMissNobody`.

## The hosts tell the old homes

The model shows two more cases. The old homes may have a stale vote of a dead host for the tuple, and asking before each such reset is the cost above.
Or a deposit may have stood in for the very host that is asked, which only asking every host would cover.

**Fix.** Both need homes that do not know of the rebuild, and its hosts do know. So a host whose monitor has lagged behind a rebuild for 2 s sends it those shards' seats,
16 with each view. That is the `Config` that any node may send at any time, so no rule changes, and the model neither.

**Cost.** Up to 320 small messages a second from each host to a monitor that lacks etcd after a rebuild.

**Still open.** News can be lost, so this narrows the gap and proves nothing. Of 15 ways to keep the simulator's hosts from etcd or from the old homes, one still resets a
connection: a quorum of old homes hears no host of its own sites. That is `KnownIssuePastQuorum.ResetsNobodyThoughNoHostOfItsOwnSitesTellsIt`. One check for each shard
and death would cover it, but would make every dead host's resets wait for another host. It was not built.

**Test.** `UnawareHolder.ResetsNoLaterConnectionForADeadHostsStaleVote`, which was an expected failure.
