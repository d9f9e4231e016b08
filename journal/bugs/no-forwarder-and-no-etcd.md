# With every forwarder killed and no etcd, nobody was answered

Found by a model-labelled review of 0.3.0. A startup forwarder served by the agents' routes only once a member of etcd had told it the hosts. With none running it withdrew its route after 4 s,
and players hung until etcd was back. That was thought to be forced, since seats need etcd. But only new connections need seats, and the agents are still there.

A startup forwarder that hears no monitor now copies the forwarders and its site's seats from an agent, and fetches routes from the hosts whose heartbeats it gets.
Open connections go on, and new TCP ones are refused. The cost is two messages on the wire, and a copy of some tens of kilobytes.

A first attempt copied the hosts too. It passed in the simulator, whose agents read all of etcd, and reset 28 live UDP flows in a drill: a real agent knows only its own host,
so one denial passed for everybody's. A list of hosts from heartbeats may be short too.
So each view has a census, a digest of the hosts at one revision, which the agents pass on. When the hosts that it has heard have that digest, a startup forwarder refuses UDP flows as it does with etcd. That adds about 12 bytes to a view.

One silent host still left every new UDP flow unanswered, since it might have the flow. But a client that has waited here for a second is then cut off from that host, and any forwarder would end it.
So a startup forwarder now does, if it has listened for 4 s, hears a majority of the sites, has asked twice, and every host that speaks has denied the flow. The cost: a live host's UDP flows end here if only this path to it is broken.

In drills, SYNs of clients 150 ms away were refused a few milliseconds after their 2 s. To refuse 100 ms sooner was tried, and taken out: most of the late ones had been handed over to the registered forwarder, and a SYN is owed its whole deadline.

Only a second try is late, whose first came while no forwarder ran. So it waits in the new process's first two seconds, when its registration is likeliest to come. Two runs look alike until the last 150 ms:
a far client and no etcd, where it must be refused then; and a near one whose forwarder registers just after, where that refusal is needless, which is the worse fault.

Nor can new connections open before etcd has a leader. A forwarder that took its seats without it could not tell an election from a cut, behind which etcd has given them to another.

What is left: for its first 4 s, one silent host leaves new UDP flows unanswered. It resets no TCP client, and hosts stop after 90 s with no monitor.
An agent that restarts in the same outage beats to nobody. In a site of 200, a forwarder that was no monitor may take 10 s to hear every host (computed).

Tests: `Unregistered.AllForwardByTheAgentsRoutesWhileNoMemberOfEtcdRuns`, `NoEtcd.ANewUdpFlowIsAnsweredThoughEveryForwarderIsKilled` and the rest of `NoEtcd`. `KnownIssueNoEtcd` has the late answers, and the refusals until etcd has a leader again.
