# A site with no BGP session counted as taking players

**Found by** a model-labelled tester: the other two sites were drained without `--force`, and no route was left.

**Cause.** A forwarder knew only what it wanted announced.

**Fix.** With `kind = "bird"` it looks once a second for an established connection on TCP port 179. If there is none, though it has seen one, that is a fault.
So it is not ready, the drains' guard passes it over, and drained sites stand in. Its route stays as a last resort, for the session's return.

Players' packets are no evidence: a healthy site that no router prefers gets none either.

**Cost.** Each look reads the kernel's list of TCP sockets. A session that returns announces a last resort for up to 200 ms.

**A session that was never up.** A listener on that port first counted as a sign of BGP too. A model-labelled tester showed that BIRD listens there whatever its routers' port is, which took every forwarder out of service.
But a daemon that speaks at another port has a connection there. So it is now a fault if the listener's user has no established connection at all. Debian runs BIRD as `bird`. Root is not judged, since a daemon may listen before it changes its user.
The cost: a daemon that announces by OSPF, and has only a dead BGP neighbour, makes its forwarder a last resort. Tests: `BgpSessions`.

**Not seen.** Such a session if the daemon does not listen, or runs as root or as a user with other connections (`KnownIssueBgpSessions`); and a filter that drops the route. The sockets are then those of a sound host.

**A handover forgot the session.** A model-labelled tester found that the successor was ready again, so the guard let every route go. That a session or a default route has been seen now travels in the handover, and so does the fault itself, which changes its format.

**Test.** `test_a_site_with_no_bgp_session_takes_no_players`, which hands over too. For the default route: `test_so_is_its_successor_though_it_has_another_gateway`.
