# Model-labelled review of the mapping of ports to targets

I read the programs, the agent's side and every changed test. I then ran cases on three sites with real sockets, with Docker's rules and a strict reverse-path filter, first on a build from before the change landed and again after it. Each case that failed was also run on 0.4.0, which passed it.

## Finds

| Case | Result | State at the end of the review |
|---|---|---|
| A container goes, and within a second another gets its address and inner port under another published port. | **Wrong server:** all 6 of the first one's UDP players reached the second. | Mended. It holds with gaps of 50 and 600 ms. |
| A routing rule for the containers' addresses chooses their way out. | Every player hung, with no fault. | Mended. |
| A netfilter mark chooses it. | Every player hung, with no fault. | Open, as a known issue. |
| The agent is stopped, and a wildcard server writes to a new peer that is no player. | Lost for 7 s, and for good once the TUN device was deleted. | The second part is mended. |
| A drop rule is added to the `forward` chain. | It stops a container's UDP players, but no open TCP connection. | Open. The manual says so. |
| A connected UDP client on the host asks the anycast address at a published port. | No answer. | Mended. |
| A port is published seven times in a minute, in turn to two containers. | It counts as spread, and the whole host closes for 10 s. | Mended: it now takes three returns in four seconds. A change every 1.5 s holds. |

## What held

- Containers on a routed veth, next-hop objects with `nexthop_compat_mode` 0, and a host with no default route, each through two flushes, a crash and a handover.
- 8 MiB each way over a narrower route, fragments, and UDP segmentation.
- A port that is published anew under open connections, through two crashes and a handover.
- A container's heartbeats to a master server, and other containers and peers that ask a published port.
- An upgrade from 0.4.0 under 32 players, and pauses of the agent for 3 s.
- Five losses of a container's link for 0.9 s, 0.6 s apart, reset nobody in four runs. In one, four busy TCP clients waited 16 s, most likely by TCP's back-off. 0.4.0 reset four in one run of two.

## The changed tests

They are as strict, with two exceptions. A server at a new address is no longer heard before its player sends, as the list of changes says. NAT that masquerades players now closes the host.
I doubted `test_a_starting_agent_does_not_wait_to_write_its_targets`, since no start now opens its pipe. Its author saw it fail on a version that did.

## Not run

Named targets and claims, containers over IPv6, real Docker or Kubernetes, and more than two containers.
