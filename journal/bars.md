# A bar before a UDP flow's refusal

## The problem

[The spokesman](the-host-refuses.md) was only the likeliest host, and 3 of 100,000 seeds still ended a live flow. All three had a full table:
it keeps no trace of another site's round, so the ingress's last look showed nothing, and the flow opened before the error left.
In two the spokesman was the wrong host, since weights had changed. In the third the ingress sent the error itself.

For more cases, a private build made 90% of the connections UDP, gave them at most 4 s, and excused no late refusal.

## The options

| Option | Why not, or why |
|---|---|
| A better guess at the host | Any answer is a trip old. |
| A home remembers the rival that it denied | A full home has no room for it. One bit of it was built, for splits. |
| The error waits for a round that the ingress wins | A full or lagging site wins none. |
| **Whoever answers the last question lets nothing open for a moment** | Chosen. It meets every quorum, or every host, so it needs no guess. |

Earlier entries rejected a bar, since a client could bar its own next try. So it is short: one round trip, and one more as a margin for clocks and paths.
Only a bar that lapses before its answers come is followed by a longer one. It ends at a time on the fabric's clock, so a question that straggles bars nothing.
That time rides in the top bits of the question's id. A node of 0.1.0 would drop a new message; this one it answers, and only does not bar. No test mixes the versions.
To the rules, a grant or an admit that a bar holds back is a lost message, so the model is unchanged. `Refuse` and `Told` are gone.

| Seeds with mostly UDP | Before | After |
|---|--:|--:|
| `race`, `ambush` and `mixed`: a live flow ended | 14 of 24,000 | 2 of 48,000 fresh ones |
| `cut`, 80,000: a reset on a whole path | 21 | 13 |
| `cut`, 80,000: a UDP flow answered late | 18 | 35 |

The late answers are the price. In 18 of 20 that were read, a split began beside a lagging site, and the ingress now waits where it used to guess.

Three ranges of 100,000 plain seeds, run as the work went on, each ended one live flow. None needed the excuse of a late refusal.
Two are the first two faults that are left, below. In the third a forwarder slept for 14 s, and an old answer then completed its lookup on an old verdict.
A case that has outlived its time is now dropped.

## Splits

No bar crosses a cut. Three smaller causes were found there.

| Cause | Change |
|---|---|
| A lagging site took a flow for new, though another site's round had won just before the split. Its home had turned that proposal down, or its own next try had erased the trace. | A vote keeps a bit for any other site's proposal, and the home objects until the cut is a second old. |
| A steady client that had once paused got a stranded flow's error from a timer, and that ended the tuple's next flow. | It gets it only in answer to a packet. |
| A split ended during the bar, and a flow that could have opened was refused. | If there is time, a round follows the bar. |

## Wrong turns

- *Without a host's denial, wait for its verdict.* A flow whose shard had lost its quorum was then late. A second's silence is enough.
- *Every flow is in doubt while a host is beyond the cut.* Late answers went from 5 to 16 in 30,000. One whose own round failed before the cut, with no rival, is new.
- *A lone packet may show its client for 450 ms, not 650.* It saved 3 flows in 30,000 seeds, and `partition-after-lag` then missed a deadline in 2 of 8 runs. A script now plays that.

## When in doubt, a second's silence

Two ways to a wrong reset remained that were choices, not limits.

| Case | How we knew | Change | Price |
|---|---|---|---|
| A site that had long been isolated refused a flow's first packet there, though the flow might be open elsewhere | Three sites, one dead, a one-way cut and a pause of 2.5 s: 21 of 48 drills ended 1 to 4 live flows | It refuses only a client that is still there after 850 ms. That left 10 of 36, since a wait that spanned the pause counted. With no refusal for 1.3 s after a pause, 0 of 54 | In that drill about 25 new UDP flows are answered late, where 7 were: each had lost a try already |
| A forwarder that was too busy to ask every host went by its own home's word | A script with 160 hosts and a deaf site ended 268 of 768 live flows | It does so only with no quorum in sight | Such a site leaves new UDP flows waiting until the router has moved them |

A fault may cost time, but not a right answer, so both prices are paid. One test had asked for the first refusal, and was replaced by two that ask for each side of the new line.

A third came from `race` seed 1347. A flow whose own round had failed counted as surely new, and was refused at 1.5 s though its host was only suspect. But the round had won at the
home in the host's site, unheard. That shortcut is now taken only with no quorum in sight. A script went from 91 ended flows of 104 to none, and 48,000 timed seeds failed just as before.

The three-site drills also showed a new UDP flow unanswered for 4 s with one of four sites dead and one home full. Its round counted the dead seat as a hope, timed out, and
the next try began another. Such a round now gives up at once.

## What is left

- A site with no quorum must refuse, and can bar nobody beyond the cut. In an even split, a packet of a flow that has just opened on the other side can still end it.
- A flow that opened as a split began, and sends one packet across in the second half of its first second, looks just like a second try that is owed its answer.
- An error that answers a packet across a split can end the tuple's next flow, if that begins on the other side within the error's trip. Nothing tells the two apart.
