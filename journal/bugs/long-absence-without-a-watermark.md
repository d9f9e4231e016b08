# An agent that came back without /dev/shm ended its UDP flows

**Found by** a reader of the manual, and shown by a tester: 48 of 48 flows ended when the agents were away for 20 s, with a `udp_timeout_ms` of 3 s.

**Cause.** With no watermark the table may be an older copy, whose flows may have ended at a closed port since, and opened elsewhere. The agent assumed that its predecessor had run until a moment ago.

**Fix.** Twice a second the agent notes the time beside its table. The note counts only in memory, and only if neither it nor its folder has been changed since. The table is still doubted, but its flows stay if no agent ran for long enough to end them. A table on a disk gets no note, since a snapshot would restore that too.

**Cost.** Two small writes a second.

**Test.** `OlderTable.OneWhoseAgentRanNoLongerKeepsThemWhateverTheTimeout` and `LastRun.IsKnownUntilItsNoteOrItsFolderIsPutBack`.
