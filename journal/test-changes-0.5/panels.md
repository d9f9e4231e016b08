# Tests that changed with panels

| Old test | New test | Why it is as strict |
|---|---|---|
| The simulator's answer deadline (`try_that_counts`): in an even split a new UDP flow may wait only on a used tuple, or if it began before the split was suspected. | It may also wait if most of its own shard's voters are in the other half. | With every site voting that is never so, and nothing changes. **Looser** with fewer copies, where [that half cannot tell a new flow from one that is served beyond the split](../panels.md#the-price). The drill's judge is unchanged, and reports these as misses. |
| `Incident::has_lost_votes`: dark sites and crashes with no ledger make a majority of the sites. | They make a majority of `copies`. | It is the same with every site voting. It only names the known issue of a finding, which is still reported. |
| The seeds of `sim.quick_seeds`, `sim.cut_seeds` and `sim.broken_path_seeds` all had every site voting. | Half of those with over three sites have fewer copies. | **Thinner** for the default with over three sites, since no runs were added. The seeds, their faults and their bounds are the same. Scripts keep every site voting unless they ask. |
| `UnawareHolder.*` played three sites. | Each plays three sites, and then three of six. | It demands more. |
| The mutant `01-answers-before-catching-up` | It follows the lines that it edits. | It plants the same bug. |
