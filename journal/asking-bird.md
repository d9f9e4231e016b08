# Asking BIRD whether a route is exported

A drain's guard [inferred a BGP session](bugs/no-bgp-session.md) from the kernel's list of TCP sockets. It could not see a filter that drops the route, or a session that had always been down at a daemon with no user of its own.
The guard then let the last working route go. `KnownIssueBgpSessions` showed the second.

The forwarder now asks BIRD's control socket: `show protocols`, and `show route exported` for each established session until every anycast address is covered. The heartbeat has a bit for the answer, since a command often cannot reach other forwarders' admin ports.

| Question | Options | Choice |
|---|---|---|
| Is a route that is not exported a fault? | A fault makes the forwarder a last resort. A filter that drops only last resorts would then keep it one for good, and it starts as one. | It only bars the guard. No session at all stays a fault. |
| Do drained sites stand in for such a forwarder? | Where no daemon can be asked, no forced drain would then take effect. | No. |
| Where is the socket? | A fixed default, `/run/bird/bird.ctl`, would refuse every drain of a deployment that runs BIRD with `-s` or `-l` and has worked so far. It may also belong to another network namespace's BIRD. | The one socket named `bird.ctl` in `/proc/net/unix`, which lists only the forwarder's namespace. `routing.socket` overrules it. |
| Which thread asks? | The thread that restores the host's routes would wait for a frozen BIRD. | One of its own, every 200 ms, with a second's patience. |

The costs: the package adds its user to the group `bird`. With another daemon, or routes announced by OSPF, a drain needs `--force`. A session to a route collector counts like one to a router, and the router's own filter is still not seen.

Tests: `ExportWatchTest`, with two real BIRDs, and `test_no_drain_counts_on_a_site_whose_filter_drops_its_route`.
