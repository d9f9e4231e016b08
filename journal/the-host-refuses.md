# The host sends a UDP flow's refusal

## The problem

An ICMP error names only the tuple. If one ingress refuses a new UDP flow while another opens it, the error ends a flow that
was accepted. The simulator excused that in a flow's first 400 ms, in about 21 of 100,000 runs. Older flows broke the promise.
[Two](rare-seeds.md#the-late-refusal) [earlier](one-way-to-refuse.md#the-late-refusal-stays) attempts had made the ingress look
more carefully. But whatever it hears is a trip old.

To get enough cases, a private build made 90% of the connections UDP, gave them at most 4 s, and excused nothing. 38 of 22,500
`mixed` and `race` seeds then failed. Nine traces were read, one of them from a plain seed:

| Traces | What happened |
|--:|---|
| 6 | The host denied the flow, and then admitted it for another ingress. |
| 2 | A full site named no host, since none had a vote when it looked. |
| 1 | The ingress had offered the packet to a host, and did not wait for that host's word. |

In eight of the nine, the server had the flow before the error left.

## The options

| Option | Why not, or why |
|---|---|
| The refusal is a vote | An ingress with no quorum must refuse too, and cannot cast it. |
| A denial bars the tuple at the gate for a while | It needs a table at each gate, and a time that covers the error's whole way. It delays a client that tries again from the same port. |
| Stay silent when in doubt | That breaks promise 4 for every flow that has not opened. |
| **The host sends the error** | Chosen. It sends none if it holds the tuple. If it admits the flow later, the reply follows the error on the same path. The gate keeps no state. |

The others were not built. The ingress takes its four steps as before, and then sends `Refuse` to the *spokesman*: the live host
with the most votes, or else the one that a round would propose. That answers `Told` or `Mine`. The detour costs up to a round
trip, so the refusal is due that much earlier. A `Refuse` that has straggled is ignored, since the tuple's next flow may be
elsewhere. With no such host in reach, or after four unanswered requests, the ingress sends the error itself. The second case
is meant for agents of 0.1.0 too, and no test plays it.

| Seeds with mostly UDP | Before | After |
|---|--:|--:|
| `mixed`, 15,000 | 9 | 0 |
| `race`, 7,500 | 29 | 4, and 1 excused |
| `cut`, 25,000: a late answer | 13 | 7 |
| `cut`, 25,000: a reset on a whole path | 6 | 8 |

The excuse now covers only an error that left before any server had the flow. Plain seeds show what it used to hide: 4 of 30,000
fail for a refusal, and one more needed the excuse.

## Other faults found on the way

| Fault | Cause | Change |
|---|---|---|
| A silent UDP flow was never reset after its host rebooted | The host replied, and died in the 4 ms for which a route waits for company. Homes looked up only flows with a route. | Votes that tie the tuple to a dead host are enough. |
| A client that the router kept moving waited up to 2.7 s | Each ingress began its own wait, and none would refuse a client that had left. | The first has the spokesman refuse it after 1.6 s. |
| New flows waited up to 5 s when all forwarders restarted while a site lagged | No home was sure. Every host was asked, but only a yes counted. | A no from every host counts too. |
| An error came seconds late, as a split ended | A failed round was refused though its client had been reset since. | No error without a packet to answer. |
| A TCP client across a split was reset after 3.6 s | A stray packet had begun its lookup before the local home had the route. | A later packet asks that home again. |
| An opening failed for a flow that was open | It ignored a host's answer to a question. | It heeds it. No script plays this, or the offered host above. |

The stray packet's fault came to light when two scripts were repaired. Both had begun their lookups with a client's answer to a
prompt, which no longer begins one, and so both passed without their fixes. They now send a stray RST.

In 90 drills that mix two or three faults, late answers fell from 613 to 234, nearly all through the third row. The host's refusal
alone changed nothing there (634). As many drills as before, 23, have at least one. In eight that gained most, where every forwarder restarts,
more flows are refused: 6,406 against 5,362.

## Wrong turns

- *A lone vote is our own round's, so the host that the hash picks now is likelier.* Failures in 10,000 `race` seeds went from 10 to 20.
- *The spokesman may be chosen afresh each time.* One held the flow, its answer straggled, and the next one refused.
- *A no from every host is proof.* Only if the ingress knows every host. One whose membership lagged ended a flow of 7 s on a newer host (seed 43779 on commit 42abf9a).
  The denials now count only if its membership is as new as every site's.
- *A spokesman makes it safe to refuse a client that has left.* Not behind a cut, where the spokesman is a local host and the flow opens on another. One cut then ended
  13 to 27 live flows in `udp-opens-in-a-cut`, and 0.1.0 none. No simulated seed showed it; the independent check did. Such a site now stays silent.
- *Near the deadline, the ingress should not ask twice.* It spoke for itself on attempts that were late anyway, and ended a flow.

## What is left

- Two sites can expect different hosts, since weights have just changed or one suspects a host. Then the wrong host refuses. Most often a lagging
  site has a vote for its own choice, so its home turns the other's proposal down and keeps no trace of it. A home that remembered the rival would cure that.
- Across a split no host can be asked. An error for one flow can then end the tuple's next, if that begins within about 300 ms on the other side.
- A client whose first try is lost has a second left. If a cut begins just then, the wait for a host that may hold the flow takes longer than that.
- If one home has kept a stale route to a dead host, the flow does not count as new, and its refusal takes no spokesman. In one run that ended a flow whose round had just won.
