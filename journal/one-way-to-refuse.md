# One way to refuse a UDP flow

## The problem

The drill `partition-after-lag` refused one new UDP flow after 2,025 ms, in 3 of 105 runs. 13 of 30,000 `cut` seeds broke a
promise, 8 of them with a UDP flow. And the code had decayed: a case had some 25 flags and times, and a new flow could be
refused along four paths. Each path had the guards that some seed had once called for, and lacked the others'.

## The method

`simulate --trace` now prints the fabric's own messages. To get more failures to learn from, a private build made 85% of
the connections UDP, and gave them short lives. Each change was run on 7,500 such seeds, and on plain ones.

## What was built

A case is now three small parts, and a record of what the client's packets have shown (`sightings.h`).

| Part | Job |
|---|---|
| `lookup` | Rule 7's questions, and what the answers amount to |
| `attempt` | A UDP flow with no route: a round if one can win, or else a refusal |
| `stranded` | The reset of a client whose host is out of reach, when no verdict comes |

Every refusal passes the same four steps, which `attempt.h` lists. That alone ended the seeds in which a path had skipped one.

| Miss | Cause | Change |
|---|---|---|
| The drill's 2,025 ms | The first try left a vote for a host across the split. Going by a script that gives the same miss, the second went to another site, which waited for a packet a second after the first that it had seen. | Once the split is a second old, a packet of the last 650 ms is enough. |
| A flow was refused as it opened elsewhere | The router had just moved a client that sent every 50 ms. | A steady client is refused only in answer to a packet. |
| A live flow was refused by a site that had missed its vote | No other home answered. | Every host is asked first. Those questions do not go on the channel that lags. |
| An isolated site answered only a client's second packet | It cannot hear other sites' proposals. | After a second of isolation it answers the first, at once. |
| A full site refused a flow that a host had just admitted | A full home keeps no news, so its last word was empty. | The host is asked last. |
| A TCP client across a split was reset late | An agent's nudge had used up the one answer that it gives in 500 ms. Or it moved, and the new site waited for homes that could know no more. | Probe every 170 ms. In an even split, one home's word is enough. |
| A silent client was reset just after a long split | Its packet came before the first heartbeat. | Late in a cut, the host gets a round trip to answer. |
| A stranded UDP client's error ended the tuple's next flow | A timer sent it up to 450 ms after the last packet. | 250 ms. |
| An isolated site reset a young connection that passed by | Its wait for the homes ran from a lookup that was older than the connection. | With no route, it runs from the client's first packet. |
| A dark site's silent UDP flows were not reset | With no quorum of homes, only a packet drew an error. | The word of every home that is left will do. |
| A connection hung for seconds at a lagging site | Its host had denied the tuple just before it admitted it, and the lookup never ended. | A later packet begins a fresh lookup. |

| | Before | After |
|---|--:|--:|
| `partition-after-lag`, runs that miss | 3 of 105 | 0 of 135 |
| `cut` seeds that break a promise | 13 of 30,000 | 5 of 30,000 fresh ones, with stricter checks; all are late UDP answers |
| Slowest of 50,000 resets after a site loss, median of five runs | 1,219 ms | 1,221 ms |

The later runs have other changes in them too. A case grew from 392 bytes to about 480.

## Wrong turns

- *A steady client that comes back has been answered elsewhere, so its wait may begin again.* It cured three resets among the
  short-lived flows. On plain seeds the misses then tripled, to 10 in 7,500. The real cause of those resets was that the local
  home's objection had been ignored for any host in trouble. It is now heeded until that host is given up.
- *The home's objection needs no time limit.* Steady clients that had passed through another site then waited up to 2.5 s.
- *In an even split, refuse as soon as the host denies.* The ingress's own offer was admitted 20 ms later.
- *An isolated site may believe a lone packet for 250 ms.* No seed showed it, but that packet can be a steady client's last
  before the router takes it away. A script now plays this.
- Repeating the search of all hosts put the refusal off each time, for good. The wait runs from the first search.

## The late refusal stays

The simulator still excuses an ICMP error that ends a UDP flow just after its first reply: 21 of 100,000 runs, against 12 of
50,000 before. So it did not get rarer. In the traces a copy of a packet takes the flow to two ingresses at once, and the error
leaves within about a one-way trip of the admission. No look can see that. The cure is for a host's denial to bar the rounds that
have begun, which needs a floor for each tuple at the gate. It was not built. The excuse now lasts 400 ms, not 1 s.

## What is left

- A new UDP flow that the router takes from a lagging site through others is answered late, since each ingress begins its own wait.
- An opening does not heed a host's answer to a question, only to its own admit. So once in 100,000 runs it failed for a flow that
  was open, just as the homes died, and the flow was reset.
- With two faults and three sites, a client whose first two tries are both swallowed still waits over 2 s.

## Changes to the checks

- Seeds draw `cut` by themselves, and it judges refusals in a calm. That found votes that stay tied after a split.
- A UDP flow's added delay counts from its acceptance. Before, the wait for an answer was counted as well if a lag came before
  the incident, and a flow that opened after the incident was not judged at all.
