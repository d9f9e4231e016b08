# A forgotten host's tuples were only in memory

Found by model-labelled testers, in several forms. A dead host's UDP tuple [stays closed while its client sends](../fixed-ports.md), but once the host was forgotten the only records were the homes' votes, their deposits and [their ledgers](../ledger.md).
If most sites restarted their agents and lost their forwarders' machines, or got them back late, the client reached a second server.

## The fix

etcd now has one key, `closed-tuples`, with each such tuple and its host. Every rebuild adds a vote for those of its shard that have no route, and their 160 s begin again.

- Every 5 s a home adds the tuples that it has heard, once their host's clients have gone on for 30 s after its retirement. Most have given up by then, and until the host is forgotten a rebuild waits for it anyway.
- A home of the shard removes one that it has not heard for 160 s. If another still hears it, that one adds it again. So a tuple whose vote one home lacks is missing for up to 5 s in every 160.
- Each write is on the condition that the list is unchanged, and is tried once.

The list can only add votes, which the model's `ROUTE` step already does at any time. Nothing waits for it. Older programs ignore the key.

**Not taken: keeping only the host's tombstone.** A rebuild would then know that something is missing, but not what. One stray client would put every UDP flow at risk of a refusal for minutes.

## Cost

The players' addresses are in etcd while they are listed. Every forwarder reads the whole list at each change, so it holds 2,048 tuples, about 100 kB for IPv4. A fabric with no such client writes nothing.
In 1,000 simulated runs, the same promises were broken as before, and 18,189 attempts were refused where 18,200 had been.

## Results

With Linux sockets and a real etcd, a host rebooted and its clients tried for 175 s. Then every agent restarted, and every forwarder lost its ledger. In one run each, 15 of 15 reached a second server before, and 0 of 14 now.
Newcomers were served, and so were all 14 after a pause and another such loss.

## What is left

A tuple that finds the list full, or whose homes cannot reach etcd, has only the nodes' records (`KnownIssueLateLedgers`). A fabric that starts anew has none (`KnownIssueADeadHostsUdpTuple`).

Tests: `ListedTuples`, `RegistryTest.ClosedTuples*`. The tests of deposits and ledgers run with the list full or absent, so that it cannot pass them.
