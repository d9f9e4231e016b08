# A model-labelled review of named datagrams and of a UDP flow's order

The reviewer wrote none of this code. It found no doubled datagram, and no reordering within the stated limits.

## The changed tests

| Test | Verdict |
|---|---|
| `kernel.placement` | As strict. The wait is the router's own, each flow still sends once, and the trace shows that the router lost the datagram. |
| The short queue, now on a real device | Stricter: it demands 200 ms in place of 850. |
| `TunnellingTest`, `Checker.*` | As strict. |
| The simulator's allowance for a copy that a link has held up across a restart | Looser than the check was for a few hours, and no looser than 0.4.0, which counted nothing. It is stated as a limit. It is missing from the list of changed tests. |

## Attempts to break it

| Attempt | Result |
|---|---|
| 750 simulated runs with 7.5 million datagrams, from clients that send every 10 or 30 ms. Each has 14 moves by the router and 14 brief faults: handovers, crashes and pauses of both kinds of node, broken paths, cut and lossy links, and held-up tunnels and tables. | No datagram was doubled. |
| Real sockets: bursts of 50, 1,400 and 3,000 bytes, both ways and in both families; with IPv4 options; through a handover of every forwarder and of the agent; and through pauses of 60 and 160 ms. | None of 23,000 datagrams was lost, doubled or overtaken. In 0.4.0, 4,591 were overtaken. |
| The same at about 8,000 datagrams a second, through an agent's pause of 2 s, and through its crash | None was doubled or overtaken. |
| Every forwarder paused for 700 ms | 3 of 435 were overtaken. That is long enough for the router to move the flow, which the guarantees leave out. I did not trace it. |

By reading, a network that copies only a datagram's last fragment could have it joined twice: once at the ingress, and once at the home that has the earlier pieces. That was not run, and it needs a copy in the network.

Not run: XDP forwarders, mapped targets, an overloaded gate with over 400,000 names, and the markers in a starved forwarder's queue, which were only read.
