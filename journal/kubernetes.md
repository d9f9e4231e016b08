# The agent as a DaemonSet

**The problem.** A hand-made DaemonSet reset 12 and 15 of 48 players in two of nine rollouts, and all 48 at its container's second exit, after which the kubelet waits 10 s.

| Option | Verdict |
|---|---|
| Stop the old pod, then start the new one | The gap is the kubelet's, and includes the pull of an image. |
| A surge, with `--take-over` | Nobody is reset. But the old process exits, and the kubelet starts it again. |
| A surge, and a parent process that outlives the agent | Chosen. The parent also restarts a crashed agent, and stands in if its successor's pod goes away. |

The parent asks the table's lock whether an agent runs. To call the handover's socket would have displaced a real caller.

**Probes.** Both pods share the node's network, so an HTTP probe of the new pod would be answered by the old agent. A broken image would then count as ready, and the working pod would be deleted.
So the startup probe compares the answering agent's PID namespace with its own. The readiness probe does not, since Kubernetes deletes an old pod that is not ready, and then goes on to the next node.

**A wrong guess:** that `minReadySeconds` would pace the rollout. With it, two of three DaemonSets still had their old pod a minute after the handover. The startup probe's delay does the pacing.

**The site.** A pod cannot read its node's labels without the API server, which a restart must not need. So each site has its own DaemonSet, whose label is both the node selector and the variable.

**The image** is the program and its libraries on `scratch`. It needs no registry, so the tests build the very recipe that is shipped.

# Addresses for pods

| Option | Verdict |
|---|---|
| A controller for the whole cluster, which calls the agents' `/claim` | One more thing to run, whose token is good on every host. |
| A second process in the agent's pod | In a rollout two would run, and the one that is behind could release the other's new claim. |
| A thread of the agent, which begins once it owns the file of claims | Chosen. Its first list is then newer than every claim, so a pod that the list lacks has gone. |

A pod's claim has no time limit, since a renewal that needed the API server would end matches in its outage. The claim names the pod's IP address as its target, so host ports, which Agones repeats across nodes, play no part.

**A reused IP address.** An agent that cannot watch would lead a deleted pod's players to the next pod at that address. The agent already asks each target by ARP. It now drops a claim's datagrams from the first unanswered question, and ends a pod's claim when another hardware address answers after a silence.
The test takes the agents' rights away and reuses the address.

**A cordon is the weight 0, not a drain.** Five minutes into a drain a host refuses new TCP connections even on claimed ports, and a cordoned node may run its matches for hours.

**Rights.** A patch of `pods/status` can write annotations but no image, so the agent has that and not `pods`.

In the first full run, seven pods had their address within 0.13 s of being seen ready, by a test that looks every 0.1 s. One whose agent had just got its rights back waited 3.4 s, for the pause between tries.
That run's log also showed each event being sent again and again, since its 201 was not taken for success.
