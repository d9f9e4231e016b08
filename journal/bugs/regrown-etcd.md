# Members that join an etcd after `--force-new-cluster` can differ from it

The tester of the operator's tools found this, in 4 of 4 runs on etcd 3.4.23. The last member was killed and forced apart. After `etcd accept` or `etcd rebuild`, two members were added.
The three had the revisions 2052, 14 and 14, and different hashes. When the forced member died, every change failed. Emptying etcd and rebuilding it mended that.

## Cause

It needs no flowfabric. Three members took ten writes and were killed, and one was forced apart and took twenty more. Two added members then had revision 30, and the forced one 31.
Our reading is that the forced member drops the entries that its log does not show as committed, though its database has applied them. New members replay the log, and so lack those writes.

## How `status` finds it

| Option | Finding |
|---|---|
| Compare the members' revisions at one applied index | Not built. etcd reads the two numbers one after the other, and a busy cluster seldom shows two members at one index. |
| Compare hashes at one revision | Not built. It makes each member read its whole database at every `status`. |
| **Read with a quorum at every member, twice** | Chosen. A second read that is behind any first one proves a difference, however busy the cluster is. |

It does not find members whose contents differ at the same revision, and constant writes can hide a gap of one or two.
The verdict on a site's loss is unchanged, since players outlive etcd.

## Members that differ at one revision

The forced member also skips as many new entries as it has dropped, so the revisions can come out equal. Two checks now cover that, and small gaps.
`status` reads the fabric's keys at one common revision from every member, and compares when each was written. And a forwarder that moves to another member compares all the writes that it knows, where it used to check only the last.
It marks an etcd that lacks one, and `etcd rebuild` then brings the write back. Nothing outside etcd can keep its members from differing.
The tests are `DivergedTest.*`.
