# Answering a new UDP flow that meets a cut

## The problem

A new connection is owed an answer within 2 s, and a stock client tries at 0, 1 and 2 s. For TCP a refusal harms nobody. For UDP it is an ICMP error, which
would also end the flow if it had opened, so it needs a proof. The drill `partition-after-lag` failed now and then on an answer at 2,025 ms, and
`simulate --kind one-fault` had 48 late runs in 20,000.

Those rates are too low to work with. So both were replayed in the simulator with a new flow every 3 ms around the fault, about 1,100 a run, and with every fact
that the decision saw printed for the late flow. The drill's replica then failed in 77 runs of 100, and `one-fault` in 11 of 500. Every late flow fell into one of a few kinds.

## What was changed

| Cause | Change |
|---|---|
| The first try left votes for a host beyond the split, and the second came to another ingress. That one saw a single packet, and began the 2 s and the stay anew. In the drill the fabric itself moves the client: a held-up site calls its players back. | A UDP vote remembers its first ballot, and a home tells its age. The 2 s run from then. If the cut had begun by then, that round cannot have won, and it counts toward the stay. |
| The cut ended just before the refusal was due. The host was asked, said no, and was asked again with a bar: two round trips, and a third for a question that had gone into the cut. | When a way comes back and time is short, the first question has the bar, and goes to every host. |
| A dead host's witnesses lagged. The error waited for its last moment, and only then began to raise its bar. | The bar is raised one round trip ahead. |
| The ingress's site lagged and then died with the packet. Or its membership lagged, so it could not trust the hosts' denials. | A first packet whose round is 250 ms overdue also goes to another site, on the tunnels' channel. A site that knows it is held up sends it at once. |
| A second try waited half a second to learn that the homes lagged. | When time is short the hosts are asked beside the homes. |
| A host had registered, but its site's membership lagged, so it never started and never denied anything. | Nobody chooses a host that its monitors do not know, so it need not deny a flow once the witnesses have. |

Passing a packet on does more than keep the deadline: a flow that a lagging site used to refuse now opens.

The same works for a SYN, if it goes at once. A later one would give a handshake of 450 ms, and Linux a first timeout of 1.35 s, which made such connections late in the split that followed.
So a held-up site leaves the SYNs that it already has for their repeat, and an offer lapses if the runner's own vote is 250 ms behind it.

| Dense replicas | Before | After |
|---|--:|--:|
| The drill: late answers in 100 runs | 154 | 55, all of the first kind below |
| A split beside a lag of any length and timing: in 300 runs | 344 | 30, before the margin for the clocks |
| `one-fault`: runs with a late answer or reset | 11 of 500 | 2 of 3,000 beside the kinds below, and both were then fixed |

In ordinary campaigns on fresh seeds, with no wrong answer in any. Other changes to the ending of connections came in between, and the judge [changed too](#what-no-fabric-can-answer-in-time).

| Runs with a missed deadline | Before | After |
|---|--:|--:|
| `one-fault` | 48 of 20,000 | 2 of 10,000, by 6 and 35 ms |
| `broken-path` | 0 of 4,800 | 1 of 1,500, a delivery under 1 ms late |
| `cut` | not judged for UDP beside a lag | 4 of 2,000 |
| `overlap`, late answers | 536 of 19,200 | 44 of 2,500 |

## What no fabric can answer in time

Each has a twin: a run that looks the same to every node that could answer, in which the flow is open. `lab/rules/answer_deadline.h` times the first two from the second try.

- **The first try comes as an even split begins, and the second at another site.** Heartbeats date a cut only to within 50 ms, so the offer may have crossed. The twin opened, was served beyond the split, and
  passes by with one packet. In the drill that is about one run in twelve, answered at 2,025 ms.
- **Both tries reach an isolated site,** because the router takes over 750 ms. The twin opened through the majority between them.
- **The first try dies with its ingress within a round trip, and the router gives the second to the same dead one.** Nobody has a packet. That is no twin, only nothing to answer.

The simulator used to let off every UDP flow that met both a split and a lag. It now lets off only these.

## Options not taken

- *Count the stay across sites whatever the vote's age.* It removes the first kind above, and resets its twin.
- *Let the first ingress refuse at its last moment, with no second packet.* In the drill some of those flows have opened, and been called back to a whole path.
- *Let it treat its own votes as void.* A vote does not say whose rounds made it, and another site's may have won.
- *Keep the players away until their second tries are over.* Those who were sent across the split would be reset meanwhile.
- *Let every offer lapse after two round trips.* Under overload the votes are only queued, and two tests showed the fabric recovering more slowly.

## Wrong guesses

- "The vote's ballot dates the try." It is the highest ballot, and the ingress's second round renews it 100 ms later, inside the cut, though the first may have won.
- "The fabric's clock is one clock." A site's is up to a trip behind another's. A vote that had crossed 13 ms before a split looked younger than it, and an open flow was reset: 1 of 500 dense runs of `overlap`. The rule now allows a trip.
- "A packet is passed on when its round is overdue." Once a lagging site's rounds began to win, 450 ms late, the next ones looked queued, and nothing was passed. Only the real drill, at 33 times its rate of flows, showed that.
- "A second try can be refused at once." If the first came only 100 ms before, its packet may still be on its way to the host.

## What is left

- With three or four sites, one dark and another's votes late, only the hosts can prove anything, and not to an ingress whose membership lags too. Its bars are then shorter than the homes' answers take. Answers and resets were up to 150 ms late.
- Leaving a SYN for its repeat spends the client's spare second. If a cut link then holds up the next site too, the answer is late, where a refusal used to be in time: 2 of those 4 `cut` runs.
- Under overlapping faults most late answers come when no site has a majority. Each then takes itself for the one isolated site, and waits until the router would have left it. That is the second twin again.
