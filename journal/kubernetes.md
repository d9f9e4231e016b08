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
