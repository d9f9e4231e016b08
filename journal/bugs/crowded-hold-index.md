# With three copies, a host's index was crowded

**Found by** [the figures of 0.5.0](../figures-0.5.md). With three copies the agents took more CPU, and players were refused in a calm.

**Cause.** The index gave each shard an equal stretch of slots. With fewer copies than sites a host has the tuples of only some shards, so each of those overflowed into a long run that had to be searched and shifted.

**Fix.** Each shard has its own array, which grows by itself. That is also less code.

| To add 300,000 holds, one run each | Before | After |
|---|--:|--:|
| Of all shards | 26 to 32 ms | 30 to 42 ms |
| Of every sixth | 72 ms | 27 ms |

**Cost.** A lookup reads one of 4,096 headers, in place of one of 256. A host's whole cost was not measured again.

**A site's loss.** `kestrel-one-machine.toml`, cut to 24 s, ran at `--scale 0.006` on five cores of a busy machine: 182,000 connections, and 9,000 new a second. Each column is one run. All four were void, since the drill's relay was late.

| | 0.5.0, six copies | Now | 0.5.0, three copies | Now |
|---|--:|--:|--:|--:|
| Wrong resets, hangs and late resets | 0 | 0 | 0 | 0 |
| Refused in a calm | 38,227 | 0 | 2,033 | 0 |
| Over 1 s late | 1,213 | 117 | 161 | 7 |

Runs so near the limit differ widely, so the table does not show what the index gains. Nor is it proved to have caused the refusals at 1.2 million connections. No wave of refusals followed the votes' move.

**Test.** `HoldIndex.IsNoSlowerAtAHostWithOnlySomeShards`. With every 64th shard the old index was twelve times slower.
