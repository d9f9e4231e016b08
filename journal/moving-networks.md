# Moving networks in a running fabric

[A map](network-map.md) could only be given at a fabric's founding. But only a running fabric can tell where its networks come in, and one that was upgraded could never have a map at all.
A new map gives tuples other shards, so their votes must follow. [Rule 15](../docs/internals/protocol.md#15-moves) is the result.

## The options

| Option | Why, or why not |
|---|---|
| Reseat every shard, and let all homes rebuild by the new map | The least code. But no shard votes until every host has listed it, so a host that dies in that second closes the whole fabric for minutes. |
| One write starts the move, and each new home copies the old homes | The first design, with a model of its own. A shard is then partly caught up, which touches catch-up, sole witnesses, ledgers, deposits and lookups: seven new rules, and about 750 lines. Newcomers wait for the copy, from up to 80 shards. |
| Let the bucket choose the forwarder, and the map only the sites | A move would be a change of panels. But each seat would then belong to 32 panels, and catch up from each apart. |
| **Rounds win in both shards, and hosts record their holds in the new one** | Chosen. A record is an ordinary vote, so nothing in recovery changes, and a home needs no map to be safe. No step has to end soon. |

The price is that a move cannot end without each host, or its being forgotten. That costs only time: new connections wait for both panels meanwhile, and moving ones have two sets of votes.

## What the model found

[The model](../spec/moves/README.md) was written beside the code, before either had run.

- The gate's fence was at first "no round from before the move was joint". With one rebuild of the old shard, a joint round could then be admitted after the move had settled, when the gate no longer checks that shard's epoch. A second host had the tuple by then.
  The fence is now one step behind the gate's own, which is also simpler. `FENCE_STAYS` is that first rule.
- Writing it showed that a lookup could be confirmed, and read the old shard after its votes had been freed. So the steward waits 5 s before the last step.

The largest searches were safe with 50 and 56 million states, for two new processes, and 22 million, for five copies with deposits.

## Who frees the old votes

A home that dropped the votes which its own map has elsewhere would be wrong whenever it lags by a whole move, and has just copied the new votes from its fellows. A fence on copies would have had to pass from home to home.
So only the host frees them, by rule 6, at the audit that each vote has about every two minutes anyway. That needs no sweep and makes no burst.

## One shard after the other, or both at once

The first version ran the second shard's round after the first. In 900 random runs with moves, one UDP flow was refused in a calm: on links of 91 ms each way, its lookup and two rounds passed the deadline. The two now run at once.
A SYN whose runner is outside the first panel still takes them in turn, since it may have to follow a vote that only that panel has.

## Messages

A proposal, a read and a witness's question name their shard, as its difference from the bucket. That is one byte with no map. An admit has its round's step, which is another. A turn of the inbox is counted in bytes, so the longer proposals left 1,494 openings in a test of overload that wants over 1,500. The inbox now reads 4.5 kB at once, not 4, which gives 1,839. A longer shortest turn gave nothing at 17 or 18 kB, and at 20 kB left UDP flows of a larger burst unanswered. The test is noisy, and the gain is within its noise: bursts within 2% of its own gave 1,421 to 1,575 before, and give 1,414 to 1,839. It was not tried on real processes. An admit needs no second epoch: the runner gives the
latest revision up to which both of its epochs were current.

## The map's way to the nodes

A million networks are 6 to 8 MB, and a node that fetched them in its watch would miss seatings for seconds. So the first step only stages the map, and the nodes fetch it in turns, on a thread of their own. The name moved from the fabric's
record to a key that agents watch, so that it has a revision and comes with the membership. An agent that has lost its copy now serves its open connections, which need no map.

## Learning

A UDP flow counts as confirmed after two datagrams and a reply, which a forger can bring about unseen. So `networks learn` counts only TCP unless it is told otherwise.
