# An agent's restart began a drain's five minutes again

It was a known issue of 0.5.0. The time of a drain, or of a weight of 0, was only in memory, so a TCP client with a fixed port could stay for five minutes after each restart.
`overrides.json` now has an optional `changed_at`, by the wall clock. A clock that steps forward can therefore end those minutes early, which moves only new connections.

Tests: `AgentsFiles.AnOverrideKeepsItsAgeUntilItChanges`, `Backends.ADrainsFiveMinutesRunThroughItsAgentsRestart`.
