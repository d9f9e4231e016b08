# An error answers a packet, and no stay is assumed

## The problem

After [the second pass](unseen-clients.md), 48 of 92,400 simulated runs still had a wrong reset. A drill that reuses UDP tuples across a split had one on 15 seeds of 25, where it had had 3 of 24:
that pass made errors wait for their deadline, and the tuple's next flow began in the wait.

We had each ending print its facts beside the client's journey, so that a campaign sorted its own failures. Each kind below has a script in `tests/sim/lookup/unseen_clients_test.cc` that failed before its rule.

| Kind | Rule |
|---|---|
| An error that answered no packet met the tuple's next flow | It answers a packet, within 5 ms if the client is sparse. |
| A client came back late in a split, and was taken for a quiet one that had stayed | No stay is assumed. |
| A stall in an even split sent clients across for 1.1 to 1.2 s | A newcomer's stay is 1,250 ms. |
| A client came back to an isolated site between the repair and the first heartbeat | A packet that ends a pause is followed by a trip of silence. |
| Two short cuts had a way round between them, which was not found in time | A cut counts from 500 ms before the quorum was lost. |
| A try at another site opened a flow while it was at an isolated one | That site refuses at the last moment. |
| A short cut ran into a stall, and the majority's verdict was adopted by a site that had heard the host between | A verdict needs the site's own monitors. |
| A link was cut while the third site had no forwarder, and doubt became death | That site's hosts say whom they hear. |
| A host with an old membership beat to the last three forwarders that it had learnt of, all dead | It beats to those that it has heard most recently. |
| A forwarder forgot that its membership lagged once the monitors that knew had failed | It keeps the highest revision that it has seen. |

Four of the ten were errors of liveness, which the decision then took for proof.
Two more rules have only their seeds and the model: nothing is admitted for an ingress that has been silent for 400 ms, or by one that is isolated.

## The new flow that tries once a second

Its round is in flight as the split begins. The second try comes too early to prove anything, and the third after the deadline.

| Option | Result |
|---|---|
| Refuse at the second try | It may have opened, and the split end 100 ms later. That had been six wrong resets under one fault. |
| Refuse at the third | Right, but 7 of 1,000 `one-fault` runs were late, against 2. |
| Refuse unasked, and have the far gate drop that flow's packets meanwhile | Right and in time. It held up a young voice flow for over a second. |
| The same, but the gate drops only lone packets | Chosen. A steady flow gets no unasked error, and loses one packet. |

## What it cost

- In the drill of reused tuples, about 150 of 18,000 answers are late, most by 15 ms. About 25 were before.
- A TCP client that is quiet for the first half second of a split is reset up to 1.45 s after its first packet, and so after the 2 s. We moved that deadline, and deleted the checkers' ground *returned*.
  The assumed stay had reset a live connection under one fault.
- `src/fabric` grew by about 100 lines. We had hoped to shrink it.

## Where the checker gave way

Each has a twin, which sends the same packets and is owed the reset.

- **Inherited** is wider. A cut-off host serves a tuple's next flow by its old hold, and a packet of that flow, or a late copy of the last one's, reaches a site that takes the host for dead.
  Waiting only moves the moment at which the error meets a young flow. Stopping all UDP at an isolated host would end whole paths when no side has a majority. This was 4 of the first 2,100 `race` runs.
- **A half that lacked a site for over a second** was right to send its players away. The simulator blamed the fabric for the router's time in bringing them back.

*Unheard* stays, since a dead site's silent flows are owed their error. So does the rule that a split's 2 s begin again at each site.

## What is left

On the last three builds, 37,680 fresh runs had two wrong resets, and each then got its rule. Other campaigns found two more, which stand:

- `overlap` 9006216 at 380efb2: the fabric's routes sent a client across for 1.15 s, to a site that still had its route from an earlier visit.
- `race` 2049 at 380efb2: a way round several cuts had stood for 550 ms, and had not been found.

The drill of reused tuples had a wrong reset on 1 seed of 75 before the 5 ms bound. A forwarder that stalls between its decision and the send can still cause one.

## Wrong guesses

- **Patience for every newcomer** made the resets 400 to 600 ms late when half of the sites died one after another. It now applies only if they fell silent together.
- **No death by doubt without a quorum** made three-fault resets up to 500 ms late. The hosts' word was enough.
- **A dead relay.** We blamed a host's stale bypass for its silence, and wrote the cure. Its script passed without it, since heartbeats also go the direct way.
- **A packet aged exactly 0.** A bound of zero passed every simulated run, where packets never queue, and ended 10 flows of 660 in a drill.
- **Two long gaps** passed for a slow client's pace, when every other packet went to another site. It takes three.
