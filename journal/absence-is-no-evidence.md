# Three conclusions that rested on an absence

In each case a node took a missing entry for a fact: a host that no list names lives, a host that etcd lacks is dead, and a flow that the table lacks has ended.

## An unlisted host was alive

A view lists only the nodes that are not simply alive. A retired host was listed while its tombstone lasted and a site in sight had not read it. Two drills showed the holes.
After 160 s the tombstone went, and a site with no news from etcd sent players to the old life. And a new monitor, which had heard no other site yet, left the host out and so cleared it.

| Option | Why not |
|---|---|
| Keep the tombstone until every live site has read it | It cures only the first drill. A host that leaves with an empty table has no tombstone, and a site that is cut off is not live. |
| Let a dead host return only on a positive word | A lagging site would never get one for a host that has really returned, and would reset its players. |
| Only have a lagging forwarder ask about its hosts | It is exact, but takes 4 s for a site of 5,000, and leaves the host alive until the answer. |

Chosen: an exception says `retired`, and its reader keeps the host dead until a monitor hears it. Each forwarder remembers the last 4,096 hosts that have left its site, with or without a tombstone, for a site that comes into sight later.
Only the host's own site is believed, since a monitor elsewhere may follow a restored etcd. A lagging home also notes the UDP clients of such a host, as it does for one that it knows to be retired.

That alone was thought to leave only a case of three faults. A model-labelled review found one of two: a site is dark until its hosts are forgotten, and comes back with processes that never knew them. The stale site then turned away 6 of 48 newcomers for good.
So a lagging forwarder asks as well. The lists keep a host dead without a gap, and the questions catch whatever no monitor remembers.

## A host with no registration and no tombstone was dead

That is wrong in a restored etcd. The first plan was a bit in a home's answer to a lookup. But the auditor drops such a host's votes within 2 s, after which no answer names it, and silent clients are reset by another path.
So the forwarder asks the homes about the host itself, once a beat, and all three users wait for the result: 20 questions with no home hearing it. A process that has seen the tombstone go asks nothing, so a sound fabric pays only for stale votes.
Forwarders that rebuild in the restored etcd get the host's votes from the home that did not join, since a rebuild hears every live seat.

In that state the host's players wait at the forwarders that joined. If every site's have joined, nobody hears the host, and the fabric has started anew.

## A flow that the table lacked had ended

[An earlier entry](table-owner.md#with-no-witness) called this forced, since an older copy with the last heartbeat looks like the latest table. But the host need not know which it has: it can decline to free votes. A flow that the table lacks then comes back to it.
It declines for 300 s, counted like a flow's idle time. The header was full, so the count has the upper half of the word for the number of shards, which earlier releases left at 0.

A rebuild prefers a live host's list to the ledger, and lost those votes again: the very case in which no monitor can expose the copy. Such a host's list now says that it is doubted, and the home reads its ledger too.

**What is left.** With the ledgers lost as well, nothing has a record of the flows (`KnownIssueARolledBackTable`). To refuse every unknown flow instead would close a fabric of containers for minutes at each full restart.
The review also found that a vote names only the host, so a flow that comes back may reach another of its backends after a drain. To refuse those flows would refuse, after any restart in a container, every client that reuses a port.

## Tests

`DepartedHosts`, `RestoredEtcd`, `OlderTable` and `ARolledBackTable`. With each rule switched off, 5, 16, 2 and 1 of them fail.
