# What a connection costs its homes

A profile put each of a connection's six homes at 3.3 µs on a 2.1 GHz Xeon: 1.6 for the ledger, 1.1 for the table and 0.6 for the codec. Four changes of a vote at 40 ns and their messages give a roofline of 0.3 µs.
The ledgers took 730 bytes a connection. In Kestrel's mix a home has two votes for each open connection, since a closed one lingers for 20 s.

## The ledger

| Option | Outcome |
|---|---|
| A chain of small blocks for each shard, as before | Every change missed the cache at its shard's last block. That one load was half of the ledger's time. |
| The votes' table itself in the file | It would cost nothing, but an older copy written over the file would then change a running home's votes. Not built. |
| One ring, with raw copies of the table's slots | The earlier trial. It was twice as large as before. |
| **One ring, with packed copies and linked changes** | Built. |

A change is 40 bytes at the ring's head, with the place of its shard's change before it. One store makes it count. A TCP connection writes two, where it wrote four.
A copy takes 27 bytes for an open IPv4 vote and 23 for a closed one, since neighbours share the service's address and the high bits of host and ballot. Several anycast addresses add up to 9.
Each byte of changes pays for four bytes of copying the oldest shard. So the ring is a quarter larger than the copies, and no change waits for more than one shard. By arithmetic, half that pace would halve the copying and add a fifth to the file.
The blocks form a circular list, into which a new one is put when the head meets the tail. There is no free list to keep right through a crash.

A close or release has no record, so the ledger has stale votes. Two rules bound that. A tuple's first vote is marked, and cancels all earlier ones when it is read. And after any such end, a timer copies each shard once, even if nobody opens a connection.
The witness's time became a counter, since only its order matters. A chain that was set aside had no reader left, so it is simply dropped.
A chain still belongs to a tenure, so a site that gains a vote can begin a new line with no change of the format.

Ledgers of formats 2 and 3 are converted in place at the start, by a decoder that shares nothing with the wire's. A crash during that leaves a blank ledger, as a reboot does.
`Ledger.IsWholeAfterEveryInstruction` steps a writer through growth and wrapping, and lets a successor go on from each state of the memory.

## The table

Every operation on a vote must see that its tuple has no other. With linear probing at 80%, that took six prefetched lines, and an erasure hashed each entry that it moved.
A tuple now has two buckets of 16 one-byte tags, and only a matching entry is read. The table may be 98% full. Probing from group to group was rejected on paper, since under endless churn most groups would be marked as having overflowed.
Routes and holds keep linear probing: their searches usually hit, and need one step of prefetching less.

The auditor scanned every vote every 2 s, to find the few without a route. Each shard now counts those by lap, and notes anything unusual. A calm shard is scanned every 16 s, and each old route is still audited once in 128 s.

## Results

Kestrel's mix at 450,000 connections with `batch_ms = 3`, on four busy cores of an EPYC, one run each. The caches are cold there, so compare only the columns. The parts are shares of one profile, and were not timed apart.

| For a connection | Before | After |
|---|--:|--:|
| The ledger, µs at a home | 2.2 | 0.5 |
| The table and its prefetching, µs at a home | 1.2 | 1.2 |
| Audits, µs at a home | 0.25 | 0.07 |
| All forwarders, cores | 1.33 | 1.07 |
| Six ledgers, bytes | 756 | 388 |
| The forwarders' heaps, fixed parts included, bytes | 1,091 | 987 |

We had guessed that the buckets would halve the table's time. They saved memory and instructions, but the time is spent waiting for memory, and a search still touches four lines: the shard's head, two of tags, and the entry.
The second profile also showed that a third of the prefetching was of seats, which a close or release does not need, and that most of an append was the miss on its shard's newest link. Both were mended after it.

## What is left

- A message's tuple is still hashed twice, at about 0.1 µs a connection for each time.
- With six copies, 1 KB a connection is out of reach. Twelve votes of 36 bytes and their twelve records take 730 with no slack at all, before routes and the agent. Three copies halve that.
