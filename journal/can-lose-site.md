# One rule for whether a site can be lost

`status` asks for a quorum, paths, a way in, backends and exits. The dashboard counted only votes. So with every backend or every route in one site, `status` said no while the dashboard showed a site to spare, and no alert fired.

| Option | Finding |
|---|---|
| Write the rule again in PromQL | Not built. That is a second rule, and exits and paths have no metric. |
| One forwarder a site runs the command's survey | Not built. It asks every admin port, so 1,440 nodes take 2,880 requests a round, and the answer is a round old. |
| **Each forwarder gives its own mirror of etcd and its own view to the same function** | Chosen. It sends nothing, and works only when it is scraped. |

The command also hears each node's own word. But the rule already had to cope with nodes that do not answer, by what their heartbeats say, and those carry drains, faults, doubted routes and closed services.
The mirror lacked only the services that once had a backend.

A forwarder that is cut off or does not follow etcd says 0, where the command would ask a better one or say "not known". So the alert takes the best of all forwarders, as the command does.
