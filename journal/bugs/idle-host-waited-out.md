# A new fabric waited out a host that never had a player

Found by a model-labelled tester, who set up one site 100 s before the others. Its agent fenced itself and registered anew, and the first rebuild waited 160 s for the old id.

An agent whose table held nothing now forgets its old id as it registers, as `agent --leave` does. We did not exempt such an agent from the fence, since others count on that having stopped it.

A rebuild also went on presuming UDP flows to be a forgotten host's until it next visited the shard, and such a flow stayed closed while its client retried. It now stops at once.
That was not enough for `--leave`, whose test failed each time on a busy machine: forwarders pause between snapshots, and so saw the retirement alone. Such a host now gets no tombstone.
A fenced agent still takes two steps, and a flow that a waiting rebuild hears between them is caught.

Tests: `tests/control/test_rebuilds.py`.

**Cost.** A few more requests to etcd when an agent with an empty table registers anew.
