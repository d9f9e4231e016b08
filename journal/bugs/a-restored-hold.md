# A restored hold of a flow that had ended

[Restored tables](../restored-tables.md) left one case as a limit: a UDP flow ends at a closed port, its tuple opens at another host, and an older copy of the first host's table comes back with no witness.
The independent check reproduced it, and found it wider than we had thought. It needs no lost ledger: with only the site's own forwarder restarted, up to 8 of 13 flows were split between two servers.

We had argued that to refuse it would end every UDP flow at each restart in a container. That overlooked the copy's age, which its last heartbeat gives. A port must be closed for 20 s before its flows end, and an ordinary restart takes under 7.

| Option | Outcome |
|---|---|
| Homes prefer another host's vote to a doubted table's hold | It needs a flag on every listed hold, and fails when the ledgers are lost. |
| The old holds answer with errors | No second server, but the errors would end the flows that live at the other host. |
| **A doubted table with UDP flows is discarded if it is 15 s old** | Built, by the way that an exposed table already takes. |

A younger copy can have such a hold only if that was already at a closed port. We first had it answer with errors, and the check showed that those ended 13 of 13 flows at the other host. It is now dropped once its 20 s are over, and its votes are kept.
The check also found that the rule would discard a table of 0.4.0 in a slow upgrade, since that is dated by its last answer. So it applies only to tables of this release.
The price falls on an agent with no witness that was really away for 15 s: its players are reset. Unless no verdict was possible, they had been by then.
