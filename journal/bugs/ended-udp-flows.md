# Ended UDP flows shut out TCP

Found by a model-labelled review of 0.3.0. With no fault and default settings, a drill of short UDP flows had 699,405 refusals in five minutes, TCP's among them.
A UDP flow keeps its hold and its votes for 300 s, and those counted against the one limit that TCP had too.

A home now counts UDP's votes apart, up to twice `max_flows`. A gate keeps a sixteenth of its table for TCP. The cost is memory: a home's most votes double, to 32 million.

| Also considered | Outcome |
|---|---|
| Ending a hold at `udp_timeout_ms` | Rejected. A quiet flow of a live host then reached a second server. |
| A full gate gives up its oldest hold that has been quiet for 20 s | Built, and taken out. All 8 newcomers were served. But in the twin run, where the 450 old flows had only paused, 3 lost their host and 10 their next datagram. |
| The same, with a filter that remembers the tuples given up | Not built. A flow that had paused would be reset, which is worse than a refusal; a rebuild cannot list a filter; and that fills too. |
| A gate's table with a full share for each protocol | Not built. It changes the file, which must outlive an upgrade. |

What is left: a flow that has ended looks like one that pauses for 299 s, so no finite table can evict it, and new UDP flows are refused at the limit.
On a host that is that full, TCP has only its sixteenth. [The sizing](../../docs/operate/sizing.md#short-udp-flows) keeps clear of both.

Tests: `EndedUdpFlows`, of which `ThatHadOnlyPausedKeepTheirHostsThoughTheTablesAreFull` is the twin, and `KnownIssueEndedUdpFlows.LeaveRoomForNewUdpFlows`.
