# Older tables

| Old test | New test | Why it is as strict |
|---|---|---|
| The two `KnownIssueOlderTable` tests | The same names under `OlderTable` | The same scripts and checks, which must now pass. |
| `OlderTable.GivesNoFlowToTheServerOfItsTuplesEarlierOne`, on a host with one backend | The same, on a host with two | With one backend the earlier flow's server was also the later flow's, so a delivery was no wrong answer. With two it may be one, and none is allowed. A hold that delivered would still fail the test. |
