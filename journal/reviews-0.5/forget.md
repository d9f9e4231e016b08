# A model-labelled review of the forgetting of hosts

It covers [lapsed hosts](../lapsed-hosts.md) and [three conclusions from an absence](../absence-is-no-evidence.md). Its author wrote none of that code.

## The changed tests

Each of the 16 tests that were removed or renamed has its row in [the list](../test-changes-0.5/forget.md). The simulator's replacements were read; the three in `tests/fabric` and `tests/control` were not.
Each still demands that no tuple reaches a second server. Three are looser for new UDP flows, by the accepted 160 s, and say so. The one with no successor filled a list that has gone.

## Attempts to break it

All ran in the simulator.

| Fix | Attempt | Result |
|---|---|---|
| A host is not forgotten while its clients send. | 70 random scripts on 3 to 6 sites. The clients tried again every 20 to 150 s, at any site, six times. In between, forwarders crashed, lost their ledgers, paused and handed over; sites were cut off; etcd and its watches stopped; every node lost its memory. | Held. No tuple reached a second server, and after the clients' pause every tombstone went and every tuple opened. |
| An unlisted host is not alive. | A site has no news from etcd, while a host reboots or is dark for 300 s, or its site is dark for 2 s, with new monitors and a cut. | Held |
| | The host's whole site is dark for 300 s, and returns. | **Broke.** The stale site turned away 6 of 48 newcomers. The author has written a fix, in which that site asks. The reviewer did not run it. |
| A table with no witness frees no vote. | A rolled-back table, three backends, flows that send every 100 ms or every 60 s | Held while the backends were unchanged |
| | The same after a backend was drained | **Broke.** The flow came back to its host, and reached another of its backends. The author lists it as a known issue. |
| | Ended flows' tuples are used again while that host drains. | Held: 48 of 48 were served. |

**Not tried:** a restored etcd, the Spin model, real processes, and what 0.4.0 stored.
