# Filling a new home from one witness

## The problem

With three sites, a new home needs two witnesses. If a site is dark, only one is left. So the home had to rebuild, and a
rebuild waits up to 280 s for the dark site's hosts. Its shards refused every new connection meanwhile.

The independent check found this twice, when a forwarder joined just before a site died. But any crash or restart during a site's outage did the
same. The steward even kept a dead forwarder's seats for 30 s, in the hope that it was only paused.

## What a new home needs

It needs only the votes that its own seat gave before it sat there. Any later vote is in a quorum of other seats. Two kinds of forwarder have all of those.

- **The former holder,** if it had caught up, knows that it is unseated, and nobody sat in between. It now keeps its votes until its site has settled.
- **A whole home.** It has copied the other witnesses, so it has every vote that won before that epoch. If only a quorum of seats is filled, no round
  wins without it, and it stays whole. So the stewards empty a dark site's seats when that leaves too few witnesses, and the homes that remain copy from each other.

A home that finds too few witnesses sends a `SoleCopy` to both kinds. Only the receiver can tell whether it is enough; if not, it stays silent.
The rebuild goes on beside this, and whichever ends first counts.

| Choice | Why |
|---|---|
| A new request, and not a mark on the answer | Version 0.1.0 cannot answer it by mistake, and a lost page is asked for again in the usual way. |
| A seating names the one before it | Snapshots skip revisions. A holder that nobody saw may have voted: the mutants `ANY_FORMER_HOLDER` and `WHOLE_AFTER_FILLING` each give a second backend. |
| Seats are emptied through etcd | A verdict may be wrong, so the dark site must be shut out by an epoch. A promise between the two homes would spare the write, but needs a second kind of grant. |
| 1.3 s after the suspicion | The resets of the dark site's clients are out by then. A new epoch would make their lookups begin again. |
| Only with 3, 5, 7 or 9 sites, at a bare majority | Otherwise there are witnesses enough, and a site that was only cut off keeps its votes. |
| Only when all live homes have caught up | One that is behind may need the dark site's votes when it returns. |
| An empty seating lists nobody as a forwarder | Version 0.1.0 refuses a holder that is not listed, and could then not start. |
| Giving the seat back to the former holder | Not taken. It needs the same proof, and a second write. |

The 30 s rule went, and so did the rule that no forwarder joins while a site is dark. A dead forwarder's seats now move at the verdict, unless its shards have a
home to spare. With four sites and one dark, the old 2 s had left them without a quorum until after the calm began.

A forwarder whose membership lagged learnt of its new seats one by one, as each shard was next used. It now asks a peer for all of them after 250 ms.

## Results

One run each. Refusals in a calm, and all refusals in brackets:

| Drill | Version 0.1.0 | After |
|---|---|---|
| 31907000, of the independent check | 33 (564) | 0 (50) |
| 60251007 | 58 (729) | 0 (35) |
| `seats-move-while-dark` | 715 (1,793) | 0 (104) |
| Four sites, one dark, and a forwarder dies for good | 0 (275) | 0 (107) |

The refusals that remain fall between a fault and its repair. Earlier drills with four sites had 18 to 49 in a calm.

Beside nodes of 0.1.0 (all agents, and one site's forwarders), a site's seats were emptied and filled again with no broken promise. An old home is never a sole
witness, so `seats-move-while-dark` refused 563 in a calm, and left 36 unanswered. Nothing was misrouted or wrongly reset.

## Rounds at a new epoch

In the simulator's seed 93609 of version 0.1.0, a returning site was seated 31 ms after a SYN came. The round waited out its patience before it began again, and on
links of 300 ms the second one missed the deadline. A round that is under half its patience old now begins again as soon as the epoch changes. An older one may
still win, and is left alone. In `tests/sim/connection/new_epoch_test.cc`, 5 refusals of 200 became none.

A reused tuple can still be refused at a site that has just returned: 1 of 12,000 `site-loss` seeds. Its home is empty, so it needs a round at the old epoch,
one for the wrong host, and a third. A home that named the rival even to an outdated proposal would save one. That was not tried.

## What is left

With three sites, two faults can still take two homes of a shard before either is replaced. That is a forwarder's crash from about 1.5 s before a site's
death until about 2 s after it, and longer if etcd is electing, down or lagging. One home is then left, and it is not whole. `rebuild-held-up` shows this.

Emptying seats opened a window that 0.1.0 did not have. A site is only cut off, its seats are emptied, and a second site loses power before the third has grown whole. The first site
returns with all its votes, but drops them when it is seated again, and every shard must rebuild. With the cut at 1.5 s, a power loss at 3.03 s did this in 1 drill of 4, at 3.1 s in 4 of 4,
and at six other times from 2 to 4 s in none of 24. A holder could be its own sole witness across an empty seating, since nobody voted in between. That changes rule 8, and was not modelled or built.

## Why a rebuild still waits for dead hosts

If a host dies and later every forwarder is killed, nobody knows which tuples it had. Could the homes lodge its votes with live agents beforehand? It would take:

1. A record in etcd that bars the host, and a new epoch for every shard. The verdict may be wrong, so without it the list is not final.
2. Homes that grant nothing for a barred host, and a way to lift the bar, with another epoch, when it returns.
3. A copy from all witnesses, after every host's death, to make the list whole.
4. Messages to lodge the list, room for it at the agents (5 million votes for a site), and a rule for an agent that restarts.
5. A rebuild that accepts a list only if the bar has stood ever since.

That seems sound, but it is a second replication protocol, and every host's death would restart every round in the fabric. For a dark
site, its empty seats could be the bar, which saves the first step. But a home of version 0.1.0 would not heed it, and the other steps remain. It was not modelled or built.

## The gap in the model

[The gap](../spec/README.md#a-known-gap) needs a replaced holder and a stale home that hear each other, and not the new home, while every host hears it.

| Option | Why not |
|---|---|
| A rebuild waits for as many adopters as there are witnesses | With two seats replaced, the two old holders are a quorum by themselves. And one dead forwarder could hold a rebuild up for ever. |
| Ask any host for its minimum before each reset | It should close the gap, since a rebuild has raised them all. But it adds a message to each of a site's 5 million resets, and agents of 0.1.0 cannot answer. |
| A lease from etcd for answering lookups | Resets would stop when etcd does. |

So it stays open in the model. The code [now asks the hosts](bugs/partial-evidence.md#two-stale-forwarders-that-hear-no-other) where a site is seen to be divided. The model did change: most of its runs had checked a stricter rebuild than the code's, and now all check the code's.
