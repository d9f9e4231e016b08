# What makes a reset wrong

## The problem

Seven small scenarios reset live connections on nearly every seed of 0.2.0, and the drill called most of those runs "held". We knew because a
separate script read the drills' histories and asked one question: was this connection's own path out for a second?

Both of our judges asked something else. The simulator allowed any reset once *some* site had lacked the host for 900 ms of the last 5 s. The drill
allowed one if a long fault separated the server from any site that the client had ever seen, even a cut link with a way round. Neither failed a run for a stray
packet or a calm refusal. The simulator also stopped at its first violation, so two versions could not be compared by counts.

## Options

| Rule | For | Against |
|---|---|---|
| The first and last site, and each fault's length, as the script does | Simple | It allows a reset at a client's first packet across a split that is about to heal. It cannot see a site in between. |
| The client's own path, sampled, for a second before the reset | The rule as stated | It blames resets that no fabric can avoid (below). |
| That, with named grounds for the forced cases, each counted | Chosen. A ground that is used too often shows in the report. | Six grounds in place of one. |

The rule is one pure function in `lab/rules`, over spans of time. Each judge only says where the client was, and when each site had no way to the server.
The drill runs it for live connections that were reset, and for no others. Per attempt it keeps one more site and time.

On the same histories of 0.2.0, wrong resets by the script and by the new rule:

| Scenario | Script | Rule | The difference |
|---|--:|--:|---|
| A stall and a short split | 25 | 25 | |
| UDP opens as an isolation ends | 6 | 6 | |
| A stall, then a split | 30 | 48 | The client's last site was across only because its own had lowered its route. |
| UDP opens as a split begins | 16 | 37 | It was across for 300 ms, or had left again. |
| A UDP tuple is reused across a split | 8 | 131 | It crossed less than a second before the split healed. |

## Forced resets

A deadline and a right answer conflict where two histories look the same to the fabric. We allowed a reset only for such a pair, and only as late as the deadline permits.

- **Returned.** A quiet client sends its first packet 1.09 s into a split, and is owed a reset by 2 s. Its twin had left that site before the split, and comes back at 1.09 s.
  Moving the deadline would have been the purer choice, but it breaks a promise that a player can see, for a client that did meet a long cut.
- **Unheard.** A silent UDP flow of a dead site is owed a reset within 2 s. Its twin's site is only isolated, and its router is slow. No packet can pass between the two sides.
- **Inherited.** A UDP flow vanishes across a split, and a new one opens on its 5-tuple elsewhere and then comes to the same site. Nothing in a datagram tells them apart.
  We found this one late, when the new endings left 48 such resets in one scenario that the script allowed.

*Returned* was later [given up for the deadline](answering-a-packet.md), and *inherited* widened.

The first two hold only from 1.5 s into the outage. That limit at once found a returning client that was reset at 1.12 s, in a split that healed at 1.6 s.

In the opposite case we moved the deadline: a client that hops between two cut-off sites has its 2 s again, because the second site cannot tell it from one that had a whole path.

## Wrong guesses

- "Host lost" first asked only that the client's site had shared some part of the host's outage. A stall of 900 ms that ran into a split then excused clients on the host's own side.
  A test of the rule, written from the scenario and not from the code, caught it.
- We followed the client to wherever the router sent it. That found 14 of the script's 30 wrong resets in one scenario: the fabric had lowered its own route, sent the players across the split, and so made
  their outage itself. Such a player now counts as not having crossed.
- The agents' count of strays is no oracle where datagrams straggle. One that arrives after its connection has gone is counted too: 3,855 times in 200 long runs of 0.2.0, and never with a packet of an open
  connection at another host. The simulator opens the datagram, and decides for itself.
- The simulator's TCP resent after 200 ms and its *access* round trip, whatever the way to its server. It now shares the drill's estimator.

## Not merged

The two TCP models stay two. The drill's keeps no payload and is sized for millions of connections; the simulator's checks real bytes. They share the timeout. The small in-memory fabrics of the unit tests and fuzzers stay too.

## Beside 0.2.0

Its protocol was put under the same simulator and checks: 2,000 runs of each kind from seed 1000001, with about 460,000 connections.

| | `one-fault` | 0.2.0 | `overlap` | 0.2.0 |
|---|--:|--:|--:|--:|
| Second backend, wrong bytes, strays | 0 | 0 | 0 | 0 |
| Wrong resets | 0 | 1 | 12 | 910 |
| Calm refusals | 0 | 0 | 15 | 4 |
| Late deliveries | 0 | 0 | 1 | 4 |
| Late resets | 0 | 0 | 131 | 67 |
| Late answers | 0 | 4 | 35 | 60 |
