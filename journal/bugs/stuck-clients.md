# With every forwarder restarted and no etcd, a dead host's clients hung

**Found by** the author of [the startup forwarder's routes](no-forwarder-and-no-etcd.md), as what they left.

**Cause.** A verdict needs monitors, and a startup forwarder reset nobody.

**Fix.** A TCP client's own resends prove that its path is out, whatever has become of its host. So a startup forwarder that hears no monitor resets a client that has sent the same bytes three times in 1.5 s or more, and read nothing,
while its host answered no question. It waits 5.5 s if the host's kernel answers, or if there is no route, since the agent may only have stalled. Keepalives count for nothing, nor do the resends of a client whose host is heard.

A model-labelled tester then cut one link of three for 7 s, and 82 live players were reset who used to wait and go on. So nobody is reset unless a forwarder of every site answers, and a dead site's clients still hang. `NoEtcd.NorAreThoseBehindACutLink` plays that.

**Cost.** Up to five questions a second to each host that has traffic, and ten to a silent one. The reset waits for a resend, so it can be later than 2 s.

**What is left.** Silent clients and UDP flows. Their packets show nothing, and a host's silence is no proof: [that was built, and ended live flows behind a cut](../no-guess-in-a-split.md). They need a verdict, and so monitors that resume their ids without etcd. That was not built.

**Tests.** `NoEtcd.ADeadHostsClientsAreResetThoughEveryForwarderHasRestarted`, which was an expected failure, and the three after it. `KnownIssueNoEtcd.ADeadHostsSilentClients...` has what is left.
