# A host that tested no replies stayed with a filtered last resort

**Cause.** Only probes tell a filtered exit from a sound one, and `servers.test_replies = false` turned off all of them. Once the listed exits had failed, the host took the nearest other one, and its players hung.

**Fix.** Exits outside `exit_sites` are tested all the same. Such a test only orders the exits, and refuses nobody. If the network drops every probe, which is what the key is for, they all fail alike and the order is as before.
To use no last resort without tests would have reset players whose replies could get out.

**Test.** `AHostThatTestsNoReplies.LeavesNobodyWaitingBehindAFilteredLastResort`, which was an expected failure.
