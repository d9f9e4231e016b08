# A forwarder with an old file adds a removed service back

Found by reading the code. After `service update` has removed the last service, a forwarder that starts with the old file writes it into the fabric's record again.

**Cause.** A service is added by starting a forwarder that lists it, and `Store::enter_fabric` cannot tell the two apart.

**Open.** No fix was tried. Recording the removed names would tell them apart, but that forwarder could then not restart until its file was corrected, and adding a name again would need a new step.
Correct every forwarder's file first, or run `service update` once more.

**Test.** `KnownIssueRemovedService.IsNotAddedBackByAForwarderWithAnOldFile`.
