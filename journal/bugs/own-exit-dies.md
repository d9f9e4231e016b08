# A host did not notice the death of its only exit

**Found by** a model-labelled tester of clients. With one exit site, that site's only forwarder was killed. The other sites' hosts had their players reset. That site's own host reported no fault, and its old and new players hung for the 70 s watched.

**Cause.** An exit's silence counts only while the host sees the fabric. That was judged by its own site's views, which had died with the exit. The gate answered the same question by the other sites' monitors too.

**Fix.** Both now use the gate's answer, `HostView::quorum_in_sight`.

**Cost.** None.

**Tests.** `AnExit.ThatWasTheLastAndItsHostsMonitorLeavesNobodyWaiting`. `ThatIsTheLastAndItsHostsMonitorMayPauseForASecond` shows that a pause still resets nobody.
