# A trial with Agones

Agones 1.59 ran with its controller, its extensions and its sidecars on three real kubelets, with a `Fleet` of 24. The agents were installed by the manual's steps. The second run had every node behind a source check, with `replies = "forwarder"`.

In both, 108 TCP and UDP players of nine allocated servers kept them through a rollout of the agents, two crashes of each, and a rolling update of the `Fleet`. After a server's `Shutdown()` its players were told in 0.7 s.
A site's loss ended only its own matches, whose players were told in 1.6 s. The port policies `Dynamic`, `None` and `Passthrough` all got an address.

**What it showed.** In the first run no server had its address before Agones called it `Ready`, and the last had it 1.6 s later. A quick game calls `Ready()` before its kubelet has published the pod's IP address. An allocation in that time has no address to give.

| Option | Verdict |
|---|---|
| Give the port out when the pod is scheduled | The address would be there, but would refuse its first players. |
| Lead the port to the node's host port, which is known early | It needs the node's NAT, which the agent's own mapping replaced. |
| A label beside the address, which the allocation selects | Chosen. With three callers allocating as fast as they could while the `Fleet` started, all nine servers took a connection at once. |

A pod answered its first player at most 0.28 s after Kubernetes called it ready, and at most 1.7 s after Agones did, while 24 started at once on three cores.

Agones also names no ports on the pod, so `flowfabric/port` cannot use a `GameServer`'s names. To read them would take one more permission. The event now says to give the number.

## The fixes for pods

A development build of 1.64 ran in the same way, with a `Fleet` of nine and the cloud product `generic`. All 108 players kept their servers through a rollout and two crashes of each agent.
After each of two `Shutdown()` calls the players were told within 1.2 s. Each next pod was given the last one's IP address, and answered none of its players. A site's loss ended only its own matches, in 1.6 s.
