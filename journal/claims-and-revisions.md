# Claims no longer use up nodes' ids

## The problem

A node's id and a shard's epoch were etcd's revision, cut to 32 bits. Each claim and release spends a revision, so at the 250 a second that claims must bear, a fabric would have died after 199 days.
We found that by arithmetic, and at first only added an alert.

## Options

| Option | Finding |
|---|---|
| 64 bits everywhere | An id is in every vote, datagram, kernel route and agent's table. Thirty million connections would pay for what only etcd needs. |
| Let the 32 bits wrap | A host or a seat that is older than half a lap compares wrongly. |
| A second etcd for claims | More to run, and the default would still die. |
| Gather claims into a few writes a second | Thousands of agents write, so it needs a new hop with its own failures. And it only stretches the limit to seven years. |
| A counter that each write of the membership compares and swaps | Exact, but writers take turns, one a quorum's round trip. At 100 ms a site's 4,096 hosts would need seven minutes to start. |
| Subtract the number of claims, which etcd can count in a key's version | A writer cannot know that count at its commit, and a later reader cannot look it up once etcd has compacted. |
| Each write skips up to the revision that it last read | It still spends the claims of one round trip, some 25 to 50. At a write a second that is three to five years. |
| **The counter if nobody else is writing, and otherwise etcd's revision less a shared offset** | Chosen. |

The figures of the first seven are arithmetic; none was built.

A lone write takes exactly the next number. Writers that collide lose once, read the winner's offset, and then all pass in one round trip. They spend only the claims that fall inside their burst.
Each value carries its number or its offset, so a reader needs no history, and a value of 0.2.0, with neither, reads as before.

Nothing changes until the first claim. That transaction also raises the format of the fabric's record, since an older program would take a skipped-over revision for its id.

## What we had missed

Agents watch only part of the keys, so they never see the switch. They now take their revision from the values alone, and no longer from a deletion or a drain.

etcd 3.4 has no way to raise its revision, so at first the test fed made-up entries to the mirror. But etcd resumes from its last compaction, and one byte of its database says when that was.
The test now takes a real etcd to 7 × 2^32 under running nodes, and the next host gets the next id.

The price is one more wait for etcd's quorum when nodes start at the same moment while claims are changing.
