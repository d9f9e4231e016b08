# Refusals in a calm: stale votes

[The soak](../soak-traced.md) refused one to six attempts in a calm. We logged each refusal beside its round and the tuple's earlier uses. A denser variant
bunched the same faults into 3 s of every 10, and reused six tuples in ten. It had 11 to 20 such refusals in four minutes, in each of six runs.
Every one that we read was a tuple with a vote whose release some home had missed.

One such vote does no harm. But a copy takes the union of its sources, so the vote spreads to each home that catches up or refreshes. At three homes of six it blocks every round.

## The host lives

The denials have the vote audited, and the round's next try would win. But the round switched to the rival as soon as that *might* win, with a grant still on its way.
Its own votes then blocked the rival, and the switch had renewed the stale ones. Both refusals that we caught in the soak itself were this.

A round now switches only once a quorum has denied it. Any other home has most likely voted for the round's own host by then, so the early switch
saved time only where the wait for one more denial was short anyway. The flag that told the two cases apart went too.

Those two votes were ten minutes old, though each home audits within about four. An audit cleared only the home that asked, and new homes copied the vote
back from the others. A home now passes on a release that removes one of its votes.

## The host is dead

Nobody can release the vote, so it stood until 160 s after the retirement. The tuple opened on another host while the vote was at one home, and was refused later, when it was at four.

- **Acquittal.** If the witnesses have no vote for a retired host, it did not hold the tuple when it stopped. A home asks about such a host's votes that have
  no route, from 2 to 4 s after the retirement, and drops its own. The model has it as `ACQUIT=1`. It needs no new message.
- **A refresh** is for routes. It now skips a dead host's vote that has none, unless the copy makes the home whole, as it does with three or four sites.

| Not taken | Why |
|---|---|
| Ask about votes with a route too | That is a lookup by each home for each of a lost site's connections. |
| Acquit a host that is only declared dead | It may yet win a round that this home has granted. The mutant `ACQUIT_RUNNING_HOST` misroutes. |
| Tell the other homes of an acquittal | The witnesses may all be of an old epoch. A home that drops only its own vote, at that epoch, does no harm. |
| Let a round count a retired host's denial as a grant | It needs a new kind of grant, and only raises the number of stale homes that block from three to four. |

## Results

Refusals in a calm in the dense variant, one figure a run:

| Seed | Before | The switch and the acquittal | And the refresh | And the audit's release |
|---|---|---|---|---|
| 1 | 20 | 0, 0 | | 1 |
| 2 | 14 | 0 | 2 | |
| 3 | 17, 13 | 2, 5 | 3 | |
| 4 | 11 | | 0 | 2 |
| 5 | 15 | | | 1 |

The soak itself, with several drills on each 8-core machine. **None held.**

| | Before, seed 1 | After, seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| Refused in a calm | 2 | 0 | 0 | 0 |
| Late, unanswered | 2, 2 | 1, 3 | 0, 0 | 1, 0 |
| Votes left | 2 | 0 | 10 | 1 |

The votes that were left were not traced. An audit may come 248 s after a vote's last round, and the soak ends 215 s after its last fault.
The late answers had all lost their first SYN to the router. In the dense variant, most of those that we read had their second SYN challenged in a flood, and the router then
took the answer to another site, which knows neither the cookie nor the SYN. Seed 3 of that variant had 6 and 13 late answers before and 16 to 21 after, and the other seeds about as many as before.

**What remains.** While a site is dark its hosts are not retired, and new homes must copy their votes. With a forwarder restarting every 10 s, a vote can reach
three homes before the acquittal, and then blocks until that; at four it blocks until the host is forgotten. A stale vote that keeps its route is never asked about.
This was left as it is. A cure must drop a dead host's vote sooner or copy fewer, and promise 2 rests on both. The fault refuses one tuple, and other ports work.

## Two more, at the end of an even split

- An opening whose round won just before the deadline waits for its host. A copy of the SYN that came in that wait was dropped. If the server had turned
  the first one down, the client lost a second, and was accepted after 2.05 s. Such a copy now begins a new opening. Four drills of three splits had 7 such answers, and then none.
- A new UDP flow was refused at once in a split, even if that had ended 4 ms before. It now waits 350 ms. The same drills had 7 such refusals, and then none.

## Rounds at a new epoch

A home now names a rival even to an outdated proposal, and a round that has heard of one is not hurried into the new epoch for the wrong host.
In `tests/sim/connection/new_epoch_test.cc`, 16 refusals of 48 became none. A script with a site that returns did not show the fault, so that one uses a site whose membership lags.

## Emptied seats while etcd is down

With three sites, a cut of 4 s, and etcd killed after the cut's end: at 200 ms the seats stayed empty in three runs of three, and from 500 ms on in none of twelve.
So the hazard is etcd failing during the cut itself, and letting the other stewards give the seats back would gain little.

Filling the seats again while the site is still dark would remove it. But the other two homes would then stay whole only if the third could catch up from both together,
and in no other way. A home of version 0.1.0 would also rebuild, and nothing tells the two versions apart. It was left as it is.
