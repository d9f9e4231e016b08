# A claim's answer, and a claim's end

## 200 came before the forwarders knew

A matchmaker that handed out a port as soon as `/claim` answered sent players to forwarders that had not read the claim. Under a stream of claims a forwarder takes etcd's changes only every 0.4 s.
A UDP player then opened at any host, and stayed tied to its closed port for 21 s.

| Option | Finding |
|---|---|
| Answer after a fixed second | Wrong whenever a forwarder lacks etcd, and slow otherwise. |
| Let a wrong host drop a flow that meets a closed port | Hosts run servers on the same ports, so the port need not be closed. |
| Agents follow all claims, and refuse another's port | The same race at the agents, and every claim goes to every host. |
| Wait for every forwarder | Exact, but one forwarder without etcd stops all claims, and a site that returns from a cut was never waited for. |
| A forwarder that finds itself behind leaves its rounds to others | It needs a second number in each view, and it runs rounds between its return and its first view. |
| **Wait for the sites, and let homes object** | Chosen. |

The first five were judged by reading, and not built.

Beats, reports and views carry one more number, the revision to which a site's forwarders have read the claims. The agent answers when every live site has the claim's revision, or after 0.7 s when a quorum has.
Every round then meets a home that knows the claim. A proposal names the revision by which its host was chosen, and a home that has read further answers `Claimed` in place of a vote.
The runner begins again for the claimant once its first host cannot win. A runner that has no host at all, as with weights of 0, hands the opening to a site that has read further.
A home that declines to vote is a lost message to the model, so the model is unchanged. A fabric without claims pays one byte in each of those messages.

The revision is kept in `claims.json`, or an agent that restarts would confirm a repeated request at once.

With real sockets, BIRD and etcd on three cores, 60 players came 50 ms after their claims while five callers made other claims, one after another. Before, 25 of them needed 21 to 22 s. Now each needs under half a second.
The price is the wait: those five callers made 122 claims a second before, and 42 now. Waiting requests do not hold up others: 90 callers made 252 changes a second beside 100,000 claims.

## An ended claim's UDP players reached the next server

UDP has no close, and the gate only saw a server go if a client sent to the closed port. A quiet player missed that moment.
Now a claim's end marks its port's UDP holds, in a bit that only TCP used, so the mark outlives the agent. The gate answers them as a closed port would, and they end by the same rule.
Erasing the holds would be simpler, but the player's next datagram would then open a new flow at the next server.

The book waits for the gate before it answers a release or replaces a claim. The marking is one pass over the table. A mark for each port that packets are checked against would need no pass, but would miss the holds that are lent to the kernel.
A claim that was refused, or that etcd has lost, ends no flow, since no server has left. A backend cannot be removed while its host's table lives, so that case does not arise.

We first let a lapse end the flows too. A model-labelled review killed the command that renews a claim, and 8 of 8 UDP players of a running server were reset. A lapse proves nothing about the server, and a claim that is made once and left to lapse is a documented use.
So a lapsed claim is now remembered, and its flows end only when its process ends, it is released, or another server claims the port. Ending them if the server has been silent would be a guess again. The review also stalled an agent past a claim's time, which now renews every claim, as a restart does.

The price: a server that releases its port in mid-match loses its UDP players, and a socket that is used for the next match on the same port waits 20 s.

## A process that the agent cannot watch

`ttl_s=0` for a process that had ended made a claim for ever, since it looked like a container's. The agent remembered each port's last processes to narrow that guess.
The request is now refused for both, and the memory has gone. A killed container's claim could not end either.
