# The next pod on the host's network got the last one's players

**Found by** a tester of games, while the API server was busy for 2 s.

**Cause.** No device goes with such a pod, and its claim has no process. So the next pod's socket passed for a restart until the agent heard of the change.

**Fix.** A pod's claim no longer vouches for a new socket on the host. A socket's cgroup would not have helped, since a pod's restarted container has a new one too.

**Cost.** Such a pod's UDP players get errors when its server reopens its socket.

**Test.** `test_the_next_pod_on_the_hosts_network_gets_no_players_though_the_agent_hears_late`.
