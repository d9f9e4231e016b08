# Only BIRD 2 announces a forwarder

**The problem.** The manual said what to do with another routing daemon, as if one would work. FRR 8.4 refuses `ip import-table 7100`, and the forwarder was ready with no route announced.

**The attempt.** FRR imports tables up to 252, so a setting for the table's number looked like the cure. We made the forwarder's changes by hand in table 100, on a TUN device that a process held open. FRR 8.4.4 announced them to a BIRD router, with a route map for the metric.

| Step | What the router had |
|---|---|
| A route of metric 200 | The long path and the community. Right. |
| One of metric 100 is added, and the first removed | No route, also 5 s later. Every forwarder starts so. |
| The route is removed, and added again | No route, and then the short path. Right. |
| The process is killed, so the device and its route go | The route, also 20 s later. |
| `ipv6 import-table 100` | No such command. |

It ran three times, once with an address on the device, with the same results.

**Failed.** The second step could be mended by withdrawing in between. The fourth cannot: Linux sends no message for the IPv4 routes that go with a device, and FRR does not read the table again. A dead forwarder would keep drawing players, and BFD would not notice, since FRR lives. So there is no such setting.

**The others in Debian 12.** OpenBGPD 7.7 refuses `rtable 7100` as too big, and says that table 100 does not exist. BIRD 1.6.8 stops at the packaged configuration's first statement. GoBGP and ExaBGP were not run. A VRF device on table 7100 might give FRR both families, but the test machine's kernel has no such devices.

The manual now names BIRD 2 alone. Its iptables rules for a forwarder had no test either. `test_the_manuals_rules_open_a_strict_firewall` now runs them as printed, and they work.
