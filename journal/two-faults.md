# Two faults at once

## The problem

The promises were built and timed for one fault. To see what a second does, 192 drills were drawn at random: two or three
faults 0.2 to 5 s apart, 3 to 9 sites, 40 ms links or Kestrel's, and 2,000 TCP and UDP connections, a third of them silent.
None misrouted a packet, stopped a stray, or reset a connection that had to survive. All the misses were deadlines.

## What was changed

Each has a test in `tests/sim/overlaps/two_faults_test.cc` or `tests/fabric/probes_test.cc`, except the fifth.

| Miss | Cause | Change | In the same drill |
|---|---|---|---|
| Resets at up to 2.8 s when a second site died 1.2 s after the first | Only the ingress knew the client's number. Probing again waits for the router, and for the client's 500 ms. | The ingress briefs a deputy in another site. | 78 late resets, then 1 |
| Resets at up to 2.4 s, in the simulator, when a host died and then its site | The host's suspicion went with its monitors, and the site's began from nothing. | The suspicion carries over. The verdict waits 1.3 s, since two short stalls look the same. | |
| Resets at 2.1 s with one home of three left | The lookup waited 600 ms for homes that were gone. | For a host that has just died, all live homes are enough. | 3, then 0 |
| Resets at 2.06 s | Most likely a probe came just inside the client's 500 ms, and the next was 510 ms away. | After a second failure, probe every 130 ms. | 3, then 0 |
| A new UDP flow refused after 2.7 s | After the verdict it ran a round that a dead host's votes had to block, and then another lookup. | Refuse at the verdict. | 1, then 0 |
| New UDP flows refused after up to 3.9 s | Only the local home could call a flow new, and it had died. | With no quorum of homes, the others' word does. | 12, then 0 |
| A moved connection stalled, in the simulator | Its shard had no home left, and seats stay for 30 s. | Ask every host. | |
| A live connection reset, in the simulator | Two forwarders that had been unplugged made a quorum at an old epoch. | One that was alone is treated like one that slept. | |

## Options not taken

- *Keep the client's number in the vote.* There is no room in its 32 bytes, except in place of the ISN, which probes need.
- *Have two ingresses look up every case.* Lookups are what limits a site loss. A brief is one message and an append.
- *Move a dead forwarder's seats at once when a site of three is dark.* If it was only paused, 3 s of refusals become 280.

## What is left

At first 51 of 57 drills held. During and after the changes, with harsher mixes added, 122 of 135 did. Of those 13, the
last change to the deputy mended one. The others:

| Drills | Mix | Miss |
|---|---|---|
| 5 | With three or four sites, a second or third fault takes a new connection's packet, or its quorum | 1 to 8 answers of over 2 s, and at most 3.9 s |
| 2 | One outage follows another on the same path | 3 and 7 connections up to 1.3 s late |
| 1 | Every forwarder is killed, on Kestrel's links, while a site's table messages lag | 8 late, and 24 answers of over 2 s |
| 1 | Every forwarder is killed while etcd is down | Nothing passes until etcd is back. |
| 1 | Of four sites one is frozen, and another dies | Silent clients are reset after the thaw, at up to 3.5 s. |
| 1 | A link is cut to a site whose forwarders are all dead | 28 late, by about 2 s |
| 1 | A forwarder dies, on Kestrel's links | One stock TCP connection 1.06 s late |

Three earlier drills on Kestrel's links still missed when run again after their fixes. With a site loss and a forwarder's crash 1 s later, 3 resets
came at up to 2.2 s, where 29 had been late. In the others, one and two new connections were answered late.
With three sites, one dark and a forwarder dead, that forwarder's shards refused new connections. [That has since been fixed](one-witness.md).
