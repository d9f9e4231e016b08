# Two steps of the upgrade that reset every player

Found by a model-labelled tester, who followed the changelog word for word.

- It advises `udp_timeout_ms`, which etcd records with the service. The new forwarders then refused to start, after the old ones had stopped. The step now includes `service update`.
- It demands TLS for etcd, and the linked page was written for a new cluster. Its settings name another data folder, so an empty etcd began. The page and the output of `certificates` now say how to keep the data, and the step ends with a check.

Both fixes are in the manual, and cost nothing. They have no test in CI. The tester's runs pass with the new steps, and so did a move of three real members from plain HTTP to TLS, by hand.

## Late answers in the gap

**Seen** by a model-labelled tester: `tests/upgrade/run` from 0.3.0 exits with 1, for SYNs that are answered after about 2.1 s.

**Cause.** Its forwarders are away for 1.5 s, and their routes a little longer. A client's first two SYNs reach nobody, and its third leaves after 2 s.
With three sites of one forwarder, all 130 late answers were to clients that began between 0.05 s before the stop and 0.85 s after it, and nobody was refused. The drill's judge excuses most of them, and blamed 7.

With the scenario's 24 nodes on three cores, the new forwarders also took about 1.5 s to rebuild. They refused 548 clients meanwhile, and some of those refusals were late too.

**No cure was built.** No process of ours has those SYNs. A forwarder of 0.3.0 that runs on beside new agents can reset players, and a new one waits until most hosts run its release.
So the changelog's step stands, and its gap should be as short as the operator can make it.

**Test.** `KnownIssueUpgrade.ASynIsAnsweredInTimeThoughNoForwarderRunsForOverASecond`: 30 clients are late after a gap of 1.5 s, and none after one of 0.7 s.
