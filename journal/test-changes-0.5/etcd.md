# Changed tests: etcd and the drain's guard

| Old test | New test | Why it is as strict |
|---|---|---|
| `KnownIssueLostWrite.AForwardersFirstRegistrationIsNoticed` | `LostWriteTest`, same name | The same demand, now passing. |
| `KnownIssueLostWrite.AnAgentThatRestartsBeforeTheMarkKeepsItsDrain` | `RestartedAgentTest.KeepsADrainThatTheSnapshotLacks` | It demands the same drain, and the mark, in three kinds of restore. |
| `KnownIssueForcedApart.AMemberRegistersNoNodeThatHearsNoOther` | `ResizedTest.AMemberThatWasForcedApartRegistersNoNodeThatHearsNoOther` | It waits for the node's refusal in place of 30 s. It adds a node with one endpoint, and the registration at the others once they answer. |
| `ResizedTest.ANodeFollowsAClusterThatWasForcedDownToOneMember` | The same, with `etcd accept` | The new rule: the new node must wait, and must register after the command. The running node must follow as before. |
| `OneMemberTest.ADeletionThatWasCompactedAwayIsNotMissed` | The same, with the forwarder removed by the operator's command | A key that is erased by hand now marks etcd. The deletion is still the revision that is compacted. |
| `StrayMemberTest`'s `disguise_stray`, and `MakesNoNodeThatHasKnownNoOtherMarkItsReplacement` | The same, with the record of members erased too | They need a node that has registered at a stray, which that record now prevents. Their demands are unchanged. |
| `LostWriteTest.NorOfAClaimWhoseReleaseTheNodeHasSeen`, `NorOfOneThatSuchAnAgentReleased...`, `NorOfWhatRelease030MayHaveErased`, and the half with no fence of `AHostThatEndedInACompactedPast...` | None | They excused programs of 0.3.0, which cannot run beside this release. `NoneIsSuspectedOfWhatEndedInACompactedPast` covers the same deletions with their fences. |
| `BgpSessions.*` and `KnownIssueBgpSessions.*`, on bare sockets | `ExportWatchTest.*`, on real BIRDs | A session that has always been down is a fault whoever runs the daemon, and one that is up is none. Ports and users no longer matter. `test_a_site_with_no_bgp_session_takes_no_players` is unchanged but for a shared helper. |
| `tests/package` ran BIRD as root | It has the group `bird`, as under Debian | Its drain now proves that the packaged user may use the socket. |
