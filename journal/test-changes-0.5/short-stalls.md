# Short stalls

| Old test | New test | Why it is as strict |
|---|---|---|
| `KnownIssueStalls.AForwarderThatRunsAgainKeepsItsRoute` | `Stalls.AForwarderThatRunsAgainKeepsItsRoute` | The expected failure must now pass. |
| `StaleVotes.AHomeThatRejoinsAuditsWhatItsSourceLacks` and `StaleVotes.ADeadHostsDoNotSpreadToHomesThatRefresh` paused homes for 400 ms, to make them refresh. | The same pauses also lose the homes' datagrams. | A pause that loses nothing no longer starts a refresh. The first test then failed, and the second passed without testing one. The fault is harder, and the times and assertions are the same. |
