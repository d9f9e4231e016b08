# A client that the router left at a cut-off site reached a second server

[An earlier entry](long-splits.md) kept this as a limit. The model-labelled review of known bugs pointed out that of two harms it had chosen the worse.

**Cause.** A gate kept an idle flow only if its last packet had come through the silent site. But the router can move any client there. The homes likewise freed a dead host's tuples as soon as a quorum had heard nothing.

**Fix.** Without `udp_timeout_ms`, a client's silence counts only while every site is heard or retired.

**Cost.** It is high, and a choice. While a site is dark, no idle flow of such a service ends, so drains wait and the tables can fill and refuse new UDP flows. A dead host's UDP tuples stay closed as long. `site retire` or a time-out ends all of that. [A later entry](shed-flows.md) lowers that cost.

We considered two cheaper ways. Ending flows once the table is half full brings the second server back under load. Letting the cut-off site remember its clients fails when the router moves them away before the repair.

**Tests.** `LongSplits.AUdpFlowOutlastsItsClientsMoveToAnIsolatedSite`, which was an expected failure, and `LongSplits.ARebootedHostsTuplesStayClosedWhileTheirClientsAreAtAnIsolatedSite`. Four tests demanded the other answer beside a dark site. Two now demand it of a service with a time-out, and two after the site's retirement.
