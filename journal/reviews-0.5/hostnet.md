# A model-labelled review of a game host's routes, gateways and source checks

The reviewer wrote none of these changes. Each case ran once, with real sockets, three sites and BIRD. None was run on 0.4.0.

## The changed tests

The three in [the list](../test-changes-0.5/hostnet.md) were read against their old bodies. The fifth way out and the silent gateway demand more than before.
The host that forwards demands the same only once `servers.uplink` is set, as the list says.

## Attempts to break the fixes

| Case | Verdict |
|---|---|
| Two halves of IPv4 in place of the default route, under 32 players | Held |
| A way out behind 60,000 other routes, and then the agent's crash | Held |
| A source check of a service's second IPv4 address alone, which is then lifted | Held: the host closed, and opened again. |
| Forwarders with strict reverse-path filters | Held: no false fault. |
| A source check of the IPv6 address alone, in a fabric that talks IPv4 | **Hangs:** 9 of 18 new players heard nothing after 8 s, with no fault. The manual states this limit. |
| A source check of TCP alone | **Hangs:** 3 of 9, with no fault. |
| A resilient group of next-hop objects, with one silent gateway | **Hangs:** the host closed, but 10 of 16 open IPv4 flows had no reset in 12 s. |
| One silent IPv6 gateway of two | Hangs, as the known issue says. |
| Blackholes over half of IPv4, beside a default route that reaches the players | **Refuses:** the host closed until its agent restarted. Open connections went on. |
| Routes by a second card for seven of the eleven sampled networks, with a strict reverse-path filter | **Resets** all 16 IPv4 players, with no fault. The uplink moved to that card. |

The author mended the last two finds, with a test for each, and listed the hangs as known issues. Filters ahead of the agent's were only read, and not tried.
