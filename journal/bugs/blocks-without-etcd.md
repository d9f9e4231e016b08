# An agent that restarted without etcd forgot the blocks

**Found by** a model-labelled tester of the operator's tools. All 8 blocked UDP flows reached their servers again, since a forwarder lets a few of their datagrams through to keep their holds.

**Cause.** Blocks came only with a membership, and so only from etcd.

**Fix.** The agent keeps a copy in `state_dir`, as it does of drains and services, and follows that until it has read etcd. A timed block keeps its end.

**Cost.** A new file, `blocks`, with one block on each line in etcd's format. It is written when the list changes. An older agent ignores it.

**Left.** A startup forwarder knows no blocks, so it leaves the dropping to the hosts. After an upgrade, an agent has a copy once it has read etcd.

**Test.** `test_a_block_outlives_an_agent_that_restarts_without_etcd_and_still_ends_in_time`.
