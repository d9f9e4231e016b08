# Tests that changed with `site add`, `site remove` and `site copies`

| Old | New | Why it is as strict |
|---|---|---|
| `KnownIssuePanels.ASitesLossWhileAVoteMovesRefusesNobodyInTheCalm` wrote a direct move itself, lost one site, and expected refusals 15 s later. | `Copies.ASitesLossWhileAVoteMovesRefusesNobodyInTheCalm` | The stewards no longer make that write for a live voter in a panel of three, so the test lets them move the vote. It loses each of four sites after each of three writes, and allows no refusal 3 s later. |
| `PanelsTest.NoWriteChangesAPanelsSize` | `NoWriteStrikesAFilledSeatOrAddsTwo`, and two tests of when a panel may grow or strike | Sizes now change. The write that the old test tried, dropping filled seats, is still refused. |
| `PanelsTest`'s facts had no terms, and five steps to settle. | They have the founding terms, say that the homes are whole, and allow nine steps. | A move takes three writes in place of one. Each still adds at most one voter, and the end must be stable. |
| A scenario with ten sites, and a node's file with two, are refused. | Both with 17 | A fabric may have 1 to 16. |
| The simulator and the drill counted a majority among all sites. | They count it on the roll: in the simulator etcd's, or one that counted in the last 2 s; in a drill the scenario's sites, or those of the last 10 s. | It is the same in every run whose roll does not change. |
| The simulator waited for all nodes to be ready. | It waits for those of the sites that are members. | Every site is a member by the end of the faults. Only the start of a run with spare sites differs. |
