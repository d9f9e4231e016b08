# Live packets at a wrong host's gate

Found by a model-labelled review of 0.3.0, in 51 of 1,600 rough simulated runs. The simulator had looked only when a gate counted one.

| Cause | Fix | Test |
|---|---|---|
| Two hosts held the tuple, since a new ISN had passed a dead host's vote. | [That no longer happens.](data-at-a-second-server.md) | The simulator checks every packet that reaches a gate. |
| A startup forwarder tunnelled by any route that it had heard of, however old. | Its questions carry their time, and only a host's answer of the last 15 s is a route. Anything else says whom to ask. A host that lists a hold keeps it for 20 s, and lists no route for one that ends sooner. | `StartupForwarderTest.TunnelsByNoRoute*` |
| It renewed a route by using it, though it cannot know whether the packets arrive. | It asks the host again after 5 s. | `StartupForwarderTest.DoesNotKeepARouteByUsingIt` |
| A gate that had just heard its own client claimed every packet of the tuple when asked, and disowned none. Late copies of a SYN counted as that, and kept a client from its reset. The simulator found this one. | It answers by the packet's numbers. Only an open client that is being heard keeps its route against a straggler. | `OddPackets.AnotherConnectionsPacketIsReset*` |

A packet of a connection that has ended, or whose host is retired, can still follow its tuple's new route from an ingress's cache. The gate stops it by its numbers, and the simulator only counts it.

The cost: while no forwarder is registered, a packet whose route a sibling has fetched waits one more round trip to its host.
