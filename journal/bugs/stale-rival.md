# A round that switched to a stale rival

## The problem

In the simulator (`stall`, seed 472202 on commit dce7a90) a reused tuple was refused in a calm. During a split 2 s earlier, two ingresses had proposed
different hosts for its last connection. The loser's votes were still at five homes of nine, beside the winner's route.

The new round proposed the winner, and those five denied it. A denial has the rival's vote audited, so the stale votes were gone a round trip later.
But the round had switched to the rival by then, was denied by all, and could switch only once.

## Options

| Option | Verdict |
|---|---|
| Never switch away from a host that the local home has a route for | The route may be the stale one, and then nothing tells the round. |
| A floor for each tuple at the gate, so that a loser's votes go at once | It changes rules 4 and 6, and an audit would kill rounds that are under way. |
| Switch again whenever a quorum denies | Taken. It removes a flag. Each switch waits for a quorum's answers, and an even tie has no quorum on either side, so it is not renewed. |

The seed then held, and `tests/fabric/rounds_test.cc` fails without the change.

## A change that did nothing

A reused tuple was twice refused at a site that had just returned, on links of 300 ms. Its empty home needs three rounds: one at the old epoch, one for the wrong host,
and the right one. We had homes name the rival even to an outdated proposal, to save one. In 36,000 fresh `site-loss` seeds there was no such refusal with the
change or without. In a script of 16 mixes of distance and lag there were 15 refusals with it and 14 without, all on links of 300 ms or more and within 2 s
of the restart. It was taken out again.
