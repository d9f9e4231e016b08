# A UDP flow ends after 300 s, whatever its client does

## The problem

In 0.5.1 a client that went on sending kept its flow for ever. A dark site looks like one that is cut off, where any client may be sending, so no flow ended beside one.
With one of four sites dark and 3,000 new flows a second, the healthy sites refused every new UDP player from 350 s on: 72,823 in 25 s, while at most 1,299 flows were open.
The same rule shut a console out for good, since its retries after its server's end counted as the old flow.

Five mechanisms served that rule, and two known issues were left: [shed flows](bugs/shed-flows.md), [stranded clients](bugs/forgotten-flows.md), the [vigils and the filter of sought hosts](lapsed-hosts.md), and [blocked flows](bugs/blocked-flows-expired.md).

## The rule

A flow has ended once its server has neither heard nor answered it for 300 s, with a quorum of sites in sight. A dead host's flows end 300 s after it is known to have stopped.
This is a trade, and the one that every balancer with an idle time-out makes: a client that ignores five minutes of errors or silence may reach a new server.
All five mechanisms are gone, and `src/fabric` lost 512 lines. `spec/forgetting.pml` was rewritten first. It is safe in 536,161 states with an idle time of 2 ticks and 1,395,377 with 3, and each of its five mutants gives a second server.

| That same load, for 375 s | Refused in a calm | Verdict |
|---|--:|---|
| 0.5.1, real processes | 72,823 | broken |
| Now, real processes, one run on a busy machine | 0 of 1,124,318 | held |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Is it enough to let a silent site stop no idle time? | No. That trial of 25 lines emptied the tables, but errors and blocks still renewed a flow. | |
| When does a paused client of a dead host get in? | After the same 300 s as one that keeps trying. | After 160 s, as before. A quiet session may pause for 300 s, so that was a second server. It also needed every home to note who still sent. |
| Who times a dead host's flows? | Each home, from when it reads that the host has stopped. It drops the vote when the tuple is next asked for. The steward's wait covers a home that has restarted. | The steward alone. Its ticks and the audit's lap make that up to 4 s late, and it needs etcd. |
| From when does a closed port count? | From the first datagram that drew an error. | From the datagram before it. The kernel passes datagrams unseen, so the gate cannot tell that the server did not hear one just before it closed. Where the gate itself turns a client away, it does know, and counts exactly. |
| A split in which the host sees no quorum | Under 15 s, each flow gets that time back. A longer one begins the 300 s again, as before. | Ignoring short ones, as before: ten of 10 s ended a flow 100 s early. Beginning again after each: a flapping link would keep every ended flow. |
| Should `init` write `udp_timeout_ms`? | No. Its two reasons, full tables and a client shut out for good, are gone. | It would promise in the operator's name that clients give up, and give a second server to those that do not. |

A lookup keeps a hold for 20 s, so that no cached route outlives it. A client that sends every 17 s is looked up each time, and would have kept a flow at a closed port or under a block for ever. Such a lookup now keeps nothing.

## Drains

A drain waited 302 s for a player who had left, though the service had a `udp_timeout_ms` of 10 s. Ending the flow sooner would break the promise that an idle flow keeps its server for 300 s.
So the flow stays, and only stops counting after the time-out and 20 s. That is the count which left out overdue flows before.

## Cost

- A dead host's client that pauses waits 140 s longer than before.
- So do all new UDP players of a shard that was rebuilt with no record of a dead host: 420 s from a site's loss, where it was 280 s. A `udp_timeout_ms` avoids both.
- The first datagram after a flow's end may follow the old route, and be lost.
- A port that opens for under 3 s between errors, to a server that answers nothing, looks closed throughout.

## The judges

The simulator judged only connections, so it never saw a 5-tuple that was given away too soon. It now follows each UDP tuple. Its first find, at 298.3 s, was its own mistake: that host's clock ran 0.6% fast, as the simulator allows.
The drill's checker and the independent one excused a refusal on a dead server's tuple for ever, and now do so only until the flow must have ended.
