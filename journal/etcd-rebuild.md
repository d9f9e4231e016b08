# A lost etcd ended every connection

Found by the model-labelled review of 0.5.0's limits. Ids and the order of claims are etcd's revisions, so no snapshot could be used. The only way back was a new fabric, without its
connections, drains, claims, blocks and services.

Every forwarder already watches all of the fabric's keys. It now keeps them as they came, and `etcd rebuild` writes the newest of those copies into the marked etcd.

| Option | Finding, by reasoning |
|---|---|
| A generation in the ids | Ids have 32 bits in messages, tables and ledgers, and the order of claims would need one too. |
| An offset that every client adds to etcd's revisions | Instant, but each condition, watch and late request would have to know which etcd it meets. |
| Nodes refill etcd unasked | A member that was started with an empty disk would become a second etcd with all the records. |
| **Write until etcd's revision has passed the old one, and pin each number in its value** | Chosen. No format or message changes. |

2,000 revisions stay unused, for ids that the lost etcd gave and no forwarder had read. A forwarder that was left out by `--force`, and had read further, ends.
A claim whose write was lost would have counted as read once the revision had passed it. So one that was read late is looked up in etcd again, and a spare port that stays unread is given up.

The tester of the fixes found that an agent which waited for etcd could found a fabric in the empty one, just before a prompt rebuild. It then neither joined nor ended, and could mark the rebuilt etcd.
A node that no quorum has known yet now ends when it finds another fabric rebuilt in its place (`EmptiedTest.ANodeThatFounded...`). So does one whose fabric goes between its registration and its first read.

The costs: a forwarder, or each of its threads, holds every key once more, an estimated 200 bytes for a claim. The rebuild takes one write for each revision of the old etcd.
The runbook was followed with three members and 48 real players, emptied and then restored. Nobody lost a datagram or was refused.
If every forwarder has gone too, nothing is left to copy, and the fabric still begins anew.

Tests: `tests/control/test_etcd_loss.py`.
